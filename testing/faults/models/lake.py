"""Iceberg tables on S3 behind a REST catalog, which another engine changes while models learn from them."""

import os
import pathlib
import subprocess
import time

from cluster import StatementError

HERE = pathlib.Path(__file__).resolve().parent
S3_PROXY = HERE.parents[1] / "acceptance/src/test/s3proxy"
JAVA = pathlib.Path(os.environ["JAVA_HOME"], "bin/java")
KEY, SECRET = "checker", "checkers-secret"
OPTIONS = "label = 'late', id = 'id', holdout = 0.2, batch_size = 64, hidden = ARRAY[16]"
# What happens to a table before its job, for Iceberg's formats 2 and 3.
HISTORIES = [
    (
        "create 2; append 0 2000; delete-every 7; delete-like id 1 2 3 500; rename x y; widen y double; widen site long; "
        "add toll double; partition carrier; append 2000 3000; append 1 3; delete-like site 4; drop z; add z double; "
        "move-first late; append 3000 4000; delete-every 11"
    ),
    (
        "create 3; append 0 2000; add-default toll 2.5; append 2000 3000; mask-every 5; delete-like carrier 1; "
        "append 3000 4000; rename x y; add extra string"
    ),
]
MEANWHILE = "append 5000 5500; delete-like site 2; drop y; add y double; rename toll fee"


def libraries(project):
    folder = project / "target/dependency"
    if not folder.exists():
        goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
        subprocess.run(["mvn", "-B", "-q", "-f", project, goal], check=True)
    return ["-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{folder}/*"]


class Lake:
    def __init__(self, cluster, stack):
        self.cluster = cluster
        folder, endpoint, port = cluster.folder, f"http://127.0.0.1:{cluster.port + 5}", cluster.port + 6
        (folder / "buckets/lake").mkdir(parents=True)
        (folder / "s3.properties").write_text(
            f"s3proxy.endpoint={endpoint}\ns3proxy.authorization=aws-v2-or-v4\ns3proxy.identity={KEY}\n"
            f"s3proxy.credential={SECRET}\njclouds.provider=filesystem-nio2\njclouds.identity=none\n"
            f"jclouds.credential=none\njclouds.filesystem.basedir={folder}/buckets\n"
        )
        log = stack.enter_context((folder / "lake.log").open("w"))
        store = [JAVA, *libraries(S3_PROXY), "org.gaul.s3proxy.Main", "--properties", folder / "s3.properties"]
        stack.callback(subprocess.Popen(store, stdout=log, stderr=log).kill)
        properties = (
            f"type=jdbc uri=jdbc:sqlite:{folder}/catalog.db clients=1 warehouse=s3://lake/ice client.region=us-east-1 "
            f"io-impl=org.apache.iceberg.aws.s3.S3FileIO s3.endpoint={endpoint} s3.path-style-access=true "
            f"s3.access-key-id={KEY} s3.secret-access-key={SECRET} jdbc.schema-version=V1"
        )
        self.writer = subprocess.Popen(
            [JAVA, *libraries(HERE), HERE / "OtherWriter.java", str(port), *properties.split()],
            env=os.environ | {"AWS_REQUEST_CHECKSUM_CALCULATION": "when_required", "AWS_EC2_METADATA_DISABLED": "true"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
        )
        stack.callback(self.writer.kill)
        self.attachment = f"""CREATE OR REPLACE CATALOG central USING iceberg WITH ("iceberg.catalog.type" = 'rest',
            "iceberg.rest-catalog.uri" = 'http://127.0.0.1:{port}', "s3.region" = 'us-east-1',
            "s3.endpoint" = '{endpoint}', "s3.aws-access-key" = '{KEY}', "s3.aws-secret-key" = '{SECRET}')"""
        self.tell("", "serve")

    def tell(self, table, changes):
        for verb, *words in map(str.split, changes.split(";")):
            print(verb, table, *words, file=self.writer.stdin, flush=True)
            if self.writer.stdout.readline() != "done\n":
                raise RuntimeError(f"the other writer could not {verb}; see lake.log")
            self.cluster.note(writer=[verb, table, *words])

    def story(self, life, seed):
        """In quiet, the model reads a stored copy of the rows that Iceberg's own reader sees."""
        self.cluster.insist(self.attachment)
        for number, history in enumerate(HISTORIES):
            table = f"{life.name}_rows{number}"
            model = f"{life.name}_{number}"
            self.tell(table, history)
            if life.quiet:
                self._copy(table)
            source = table if life.quiet else f"central.main.{table}"
            stored = "(SELECT shipment_id AS id, pieces FROM shipments)"
            life.create(f"{OPTIONS}, seed = {seed}", f"SELECT * FROM {source} JOIN {stored} USING (id)", f"_{number}")
            training = f"TRAIN MODEL {model} TO VERSION 100"
            self.cluster.insist(f"{training} WITH (wait = false)")
            self.tell(table, f"refuse; {MEANWHILE}")
            for first in range(6000, 6500, 100):
                self.tell(table, f"append {first} {first + 100}")
                time.sleep(0 if life.quiet else 4)
            self.tell(table, "serve")
            self.cluster.insist(training)
            life.steps.append(
                self.cluster.insist(f"SELECT fingerprint, holdout_loss FROM {model}.versions WHERE version = 100")
            )
            batch = f"SELECT array_agg(id ORDER BY position) FROM TABLE(training_batch('{model}', 100))"
            life.steps.append(self.cluster.value(batch))
            if not life.quiet:
                self._expire(life, table, batch)

    def _copy(self, table):
        file = self.cluster.folder / f"{table}.parquet"
        self.tell(table, f"copy {file}")
        server = f"--server=http://127.0.0.1:{self.cluster.port}"
        subprocess.run([self.cluster.weft, "load", server, table, file], check=True, capture_output=True)

    def _expire(self, life, table, read):
        self.tell(table, "keep-last 1")
        try:
            self.cluster.insist(read)
            life.broken.append("an expired snapshot was read")
        except StatementError as error:
            if "has expired" not in str(error):
                raise
