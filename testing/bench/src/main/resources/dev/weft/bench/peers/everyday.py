"""The peers of `weft bench everyday`. Usage: everyday.py FUNCTION ARGUMENTS.json CORES ROUNDS

Each function prepares, off the clock, and returns the work of one round. The report is one line of JSON.
"""

import json
import os
import struct
import sys
import time
from pathlib import Path

BATCH_ROWS = 4096


def run_sql(cores, preparation, queries):
    import duckdb

    database = duckdb.connect(config={"threads": cores})
    for statement in ["SET enable_progress_bar = false", *preparation]:
        database.execute(statement)
    return lambda: [[database.execute(statement).fetchall() for statement in query][-1] for query in queries]


def run_network(cores, weights, rows, precision):
    import torch

    torch.set_num_threads(cores)
    dtype = getattr(torch, precision)
    content = bytearray(Path(weights).read_bytes())
    start = 8 + struct.unpack_from("<Q", content)[0]
    header = json.loads(content[8:start])

    def tensor(name):
        first, end = header[name]["data_offsets"]
        values = torch.frombuffer(content[start + first : start + end], dtype=torch.float32)
        return values.reshape(header[name]["shape"]).to(dtype)

    depth = sum(name.startswith("weights.") for name in header)
    layers = [(tensor(f"weights.{i}").T.contiguous(), tensor(f"biases.{i}").flatten()) for i in range(1, depth + 1)]
    inputs = torch.randn(rows, layers[0][0].shape[1]).to(dtype)

    def score(batch):
        for layer in layers[:-1]:
            batch = torch.nn.functional.linear(batch, *layer).relu_()
        return torch.nn.functional.linear(batch, *layers[-1]).float().softmax(1)[:, -1].sum().item()

    return lambda: [sum(map(score, inputs.split(BATCH_ROWS)))]


def run_onnx(cores, model, columns, rows):
    import numpy
    import onnxruntime

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = cores
    session = onnxruntime.InferenceSession(model, options)

    def column(wanted):
        values = [row[columns.index(wanted.name)] for row in rows]
        if wanted.type == "tensor(string)":
            return numpy.array([value or "" for value in values])
        return numpy.array(values, dtype=numpy.float64)

    inputs = {wanted.name: column(wanted) for wanted in session.get_inputs()}
    return lambda: session.run(["probabilities"], inputs)[0][:, 1].tolist()


def to_pandas(cores, server, schema, rows):
    import weft

    client = weft.connect(server, user="test", schema=schema)

    def read():
        # Each round has a query of its own, so none finds the answer of an earlier one.
        frame = client.pandas(f"SELECT * FROM {rows} AND reading_id > -{time.time_ns()}")
        return [len(frame), *(frame[name].sum().item() for name in ("reading_id", "shipment_id", "humidity_pct"))]

    return read


def from_pandas(cores, server, schema, rows, table):
    import weft

    client = weft.connect(server, user="test", schema=schema)
    frame = client.pandas(f"SELECT * FROM {rows}")
    return lambda: [client.write(table, frame, mode="replace")]


def main(function, request, cores, rounds):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])
    prepare = {each.__name__: each for each in (run_sql, run_network, run_onnx, to_pandas, from_pandas)}[function]
    work = prepare(cores, **json.loads(Path(request).read_text()))
    answers = work()
    times = {"seconds": [], "processorSeconds": []}
    for _ in range(rounds):
        wall, processor = time.perf_counter(), time.process_time()
        work()
        times["seconds"].append(time.perf_counter() - wall)
        times["processorSeconds"].append(time.process_time() - processor)
    print(json.dumps({"times": times, "answers": answers}, default=str))


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4]))
