"""A cluster of processes, the record of all that its clients send and get back, and the faults that it is given."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import urllib.request

GATEWAYS = 3
PATIENCE = 600
PASSING_ERRORS = {
    "NODE_FAILED",
    "CATALOG_UNAVAILABLE",
    "TRANSACTION_CONFLICT",
    "QUERY_QUEUE_FULL",
    "SERVER_STARTING_UP",
}
UNKNOWN_OUTCOMES = {"OUTCOME_UNKNOWN", "CONNECTION"}
# The nodes take turns: the library, Java, and both again without AVX-512.
KERNELS = [
    {},
    {"WEFT_JAVA_OPTS": "-Dweft.onednn=false"},
    {"ONEDNN_MAX_CPU_ISA": "AVX2"},
    {"WEFT_JAVA_OPTS": "-Dweft.onednn=false -XX:UseAVX=2"},
]


class StatementError(Exception):
    def __init__(self, name, message):
        super().__init__(f"{name}: {message}")
        self.name = name
        self.passes = name in PASSING_ERRORS | UNKNOWN_OUTCOMES


class Cluster:
    def __init__(self, weft, folder, port, nodes, memory):
        self.weft, self.folder, self.port, self.memory = weft, folder, port, memory
        self.processes = [None] * nodes
        self.record = (folder / "record.jsonl").open("a", buffering=1)
        self.lock = threading.Lock()
        self.statements = 0
        self.faults = []

    def start(self, node):
        gateways = ",".join(f"127.0.0.1:{self.port + g}" for g in range(GATEWAYS))
        options = {"dir": self.folder / f"node-{node}", "port": self.port + node, "gateways": gateways}
        options |= {"machine": f"m{node}", "memory": self.memory, "threads": 2, "retention": "0s"}
        with (self.folder / f"node-{node}.out").open("a") as log:
            self.processes[node] = subprocess.Popen(
                [self.weft, "node", *(f"--{name}={value}" for name, value in options.items())],
                env=os.environ | KERNELS[node % len(KERNELS)],
                stdout=log,
                stderr=log,
            )

    def found(self):
        command = [self.weft, "found", f"--gateways=127.0.0.1:{self.port}", f"--patience={PATIENCE}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def kill(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def close(self):
        for node, process in enumerate(self.processes):
            if process:
                self.kill(node)

    def note(self, **entry):
        with self.lock:
            self.statements += "sql" in entry
            self.record.write(json.dumps({"at": time.time(), **entry}) + "\n")

    def send(self, sql, gateway=None):
        """Sends a statement once, and returns its rows as dictionaries."""
        gateway = random.randrange(GATEWAYS) if gateway is None else gateway
        entry = {"sql": sql, "gateway": gateway, "sent": time.time()}
        try:
            rows = self._fetch(sql, gateway)
        except StatementError as error:
            self.note(**entry, error=str(error))
            raise
        self.note(**entry, rows=rows[:50])
        return rows

    def _fetch(self, sql, gateway):
        headers = {"X-Trino-User": "checker", "X-Trino-Catalog": "weft", "X-Trino-Schema": "main"}
        headers["X-Trino-Time-Zone"] = "UTC"
        address, body, rows = f"http://127.0.0.1:{self.port + gateway}/v1/statement", sql.encode(), []
        while address:
            try:
                with urllib.request.urlopen(urllib.request.Request(address, body, headers), timeout=PATIENCE) as reply:
                    page = json.load(reply)
            except (OSError, http.client.HTTPException) as error:
                raise StatementError("CONNECTION", error) from None
            if "error" in page:
                raise StatementError(page["error"]["errorName"], page["error"]["message"])
            names = [column["name"] for column in page.get("columns", [])]
            rows += [dict(zip(names, row, strict=True)) for row in page.get("data", [])]
            address, body = page.get("nextUri"), None
        return rows

    def insist(self, sql):
        """Sends a statement that is safe to repeat, until no fault is in its way."""
        deadline = time.time() + PATIENCE
        while True:
            try:
                return self.send(sql)
            except StatementError as error:
                if not error.passes or time.time() > deadline:
                    raise
                time.sleep(0.5)

    def value(self, sql):
        return next(iter(self.insist(sql)[0].values()))

    def await_whole(self):
        """Waits until every node is up and no copy is missing."""
        deadline = time.time() + PATIENCE
        while time.time() < deadline:
            with contextlib.suppress(OSError):
                for node in range(len(self.processes)):
                    urllib.request.urlopen(f"http://127.0.0.1:{self.port + node}/ready", timeout=30).close()
                with urllib.request.urlopen(
                    f"http://127.0.0.1:{self.port + self.leader()}/metrics", timeout=30
                ) as page:
                    if "weft_missing_copies 0.0" in page.read().decode().splitlines():
                        return
            time.sleep(1)
        raise TimeoutError("the cluster did not become whole")

    def leader(self):
        address = self.value("SELECT max(address) FROM system.nodes WHERE leader")
        return int(address.rsplit(":", 1)[1]) - self.port if address else 0

    def inject(self, draw):
        """Makes one fault, and ends it. A disk is wiped only when no copy is missing, as the promises assume."""
        kind = draw.choice(["kill", "kill-leader", "kill-leader", "pause", "pause-leader", "wipe"])
        node, seconds = draw.randrange(len(self.processes)), draw.uniform(1, 12)
        if kind == "wipe":
            self.await_whole()
        if kind.endswith("leader"):
            node = self.leader()
        self.note(fault=kind, node=node)
        self.faults.append(kind)
        if kind.startswith("pause"):
            self.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.processes[node].send_signal(signal.SIGCONT)
        else:
            self.kill(node)
            if kind == "wipe":
                shutil.rmtree(self.folder / f"node-{node}")
            self.start(node)
            self.await_whole()
        self.note(fault="end", node=node)
