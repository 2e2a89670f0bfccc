"""The lives of models. Each is played once in quiet, and must come out the same under faults."""

import threading
import time

from cluster import GATEWAYS, PATIENCE, UNKNOWN_OUTCOMES, StatementError

NARROW = "SELECT shipment_id, weight_kg, carrier, was_late FROM shipments WHERE carrier < 'M'"
WIDE = "SELECT shipment_id, pieces, service, weight_kg, carrier, was_late FROM shipments"
OPTIONS = "label = 'was_late', id = 'shipment_id', holdout = 0.02, max_bins = 8, publish_margin = 1"
PROBES = "(SELECT * FROM shipments WHERE shipment_id % 2500 = 1)"
SCORINGS = [
    "SELECT model_version, probabilities FROM TABLE(predict(model => '{}', input => TABLE"
    + PROBES
    + ", tag => 'published')) ORDER BY shipment_id",
    "SELECT p.model_version, p.probabilities FROM (SELECT shipment_id, predict('{}', "
    "ROW(pieces, service, weight_kg, carrier), tag => 'published') AS p FROM " + PROBES + ") ORDER BY shipment_id",
]


class Life:
    """One model, the steps that it takes, and a client on each gateway that scores it meanwhile."""

    def __init__(self, cluster, name, quiet):
        self.cluster, self.name, self.quiet = cluster, name, quiet
        self.steps, self.answers, self.broken = [], [], []
        self.over = threading.Event()
        self.clients = [threading.Thread(target=self._score, args=[g], daemon=True) for g in range(GATEWAYS)]

    def _score(self, gateway):
        while not self.over.wait(1):
            sent = time.time()
            try:
                rows = self.cluster.send(SCORINGS[len(self.answers) % 2].format(self.name), gateway)
                self.answers.append((sent, time.time(), rows))
            except StatementError as error:
                if self.quiet or not error.passes:
                    self.broken.append(f"scoring failed: {error}")

    def create(self, options, query, suffix=""):
        self.cluster.insist(f"CREATE MODEL IF NOT EXISTS {self.name}{suffix} WITH ({options}) AS {query}")

    def latest(self, suffix=""):
        return self.cluster.value(f"SELECT coalesce(max(version), 0) FROM {self.name}{suffix}.versions")

    def train(self, iterations, nodes, suffix=""):
        target = self.latest(suffix) + iterations
        self.cluster.insist(f"TRAIN MODEL {self.name}{suffix} TO VERSION {target} WITH (nodes = {nodes})")
        if not suffix:
            self.publish("TRAIN")

    def search(self, budget):
        jobs = f"FROM system.jobs WHERE model = '{self.name}'"
        trials = f"FROM system.trials WHERE model = '{self.name}'"
        self._once(f"TRAIN MODEL {self.name} {budget}", lambda: self.cluster.value(f"SELECT count(*) {trials}"))
        while self.cluster.value(f"SELECT count(*) {trials} AND state IN ('waiting', 'running')") or self.cluster.value(
            f"SELECT count(*) {jobs} AND ended_at IS NULL"
        ):
            time.sleep(1)
        self.steps.append(self.cluster.insist(f"SELECT trial, state, holdout_loss, fingerprint {trials} ORDER BY 1"))
        self._step("SEARCH")

    def publish(self, step):
        self.steps.append(
            self.cluster.insist(f"SELECT published_version FROM system.models WHERE model = '{self.name}'")
        )
        self.cluster.insist(f"ALTER MODEL {self.name} PUBLISH")
        self._step(step)
        for client in self.clients:
            if not client.ident:
                client.start()

    def change(self, clause, tolerance=None):
        before = self.steps[-1][-1]
        self._once(f"ALTER MODEL {self.name} {clause}", self.latest)
        self._step(clause.split()[0])
        pairs = zip(before, self.steps[-1][-1], strict=True)
        gap = max(abs(old["probabilities"][1] - new["probabilities"][1]) for old, new in pairs)
        if tolerance is not None and gap > tolerance:
            self.broken.append(f"{clause} moved a prediction by {gap}")

    def _once(self, sql, look):
        before = look()
        deadline = time.time() + PATIENCE
        while True:
            try:
                self.cluster.send(sql)
                return
            except StatementError as error:
                # A change is refused while a block is on only one machine that is up.
                passes = error.passes or "try again once it is repaired" in str(error)
                if not passes or time.time() > deadline:
                    raise
                time.sleep(1)
                if error.name in UNKNOWN_OUTCOMES:
                    self.cluster.insist("SETTLE WRITES")
                if look() != before:
                    if error.name not in UNKNOWN_OUTCOMES:
                        self.broken.append(f"{sql} was made although it was refused: {error}")
                    return

    def _step(self, what):
        state = f"SELECT version, fingerprint, holdout_loss, tags FROM {self.name}.versions ORDER BY 1 DESC LIMIT 1"
        sent = time.time()
        rows = self.cluster.insist(SCORINGS[0].format(self.name))
        self.answers.append((sent, time.time(), rows))
        self.steps.append([what, self.cluster.insist(state), rows])

    def end(self):
        self.over.set()
        for client in self.clients:
            if client.ident:
                client.join()

    def judge(self, quiet):
        """Lists the promises that this life broke, given the same life in quiet."""
        right = {rows[0]["model_version"]: rows for _, _, rows in quiet.answers}
        for sent, _, rows in self.answers:
            version = rows[0]["model_version"]
            if rows != right.get(version) or any(row["model_version"] != version for row in rows):
                self.broken.append(f"a wrong answer from version {version}")
            if any(end < sent and earlier[0]["model_version"] > version for _, end, earlier in self.answers):
                self.broken.append(f"version {version} was read after a later one")
        steps = zip(self.steps, quiet.steps, strict=True)
        return self.broken + [f"{mine} was {calm} in quiet" for mine, calm in steps if mine != calm]


def changes(life, seed):
    """In quiet one node computes, and under faults every kind of kernel does."""
    nodes = 1 if life.quiet else 5
    life.create(f"{OPTIONS}, seed = {seed}, hidden = ARRAY[300, 260], precision = 'int8'", NARROW)
    life.train(60, nodes)
    life.change(f"REFIT AS {WIDE}")
    life.train(30, nodes)
    life.change("SET (hidden = ARRAY[4300, 513])", tolerance=0.02)
    life.train(10, nodes)
    life.create(f"{OPTIONS}, hidden = ARRAY[64]", WIDE, "_rival")
    life.train(150, 1, "_rival")
    life.change(f"PROMOTE {life.name}_rival")
    life.change("SET (hidden = ARRAY[200])", tolerance=0)
    life.change("RESTORE VERSION 60")
    life.train(10, nodes)


def search(life, seed):
    life.create(f"{OPTIONS}, seed = {seed}, hidden = ARRAY[32]", WIDE)
    life.train(5, 1)
    life.search("FOR 90 ITERATIONS SEARCH WITH (trials = 6, wait = false)")
    life.train(5, 2)


def large(life, seed):
    """The weights alone are more than a node's budget for training."""
    network = "hidden = ARRAY[4800, 4800, 4800, 4800], optimizer = 'sgd', learning_rate = 0.002, batch_size = 128"
    options = f"label = 'was_late', id = 'shipment_id', max_bins = 8, keep_versions = 1, keep_jobs = 2, {network}"
    life.create(f"{options}, seed = {seed}", NARROW)
    life.train(1, 5)
    life.change(f"REFIT AS {WIDE}")
    life.cluster.insist(f"CREATE MODEL IF NOT EXISTS {life.name}_rival CLONE {life.name}")
    life.change("SET (hidden = ARRAY[5000, 5200, 4800, 5100])", tolerance=0.02)
    life.change(f"PROMOTE {life.name}_rival", tolerance=0.02)
    life.change("RESTORE VERSION 3", tolerance=0.02)
    life.train(1, 5)
    life.steps.append(life.cluster.insist(f"SELECT * FROM TABLE(drift('{life.name}', TABLE(shipments))) ORDER BY 1"))
    explained = f"TABLE(explain_prediction('{life.name}', TABLE{PROBES}))"
    life.steps.append(life.cluster.insist(f"SELECT score, contributions FROM {explained} ORDER BY shipment_id"))
