"""Checks the promises on searches, changed models, mixed 8-bit kernels and Iceberg sources while nodes fail."""

import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import pathlib
import random
import sys
import time

import stories
from cluster import Cluster, StatementError
from lake import Lake


def play(cluster, story, seed, name, quiet=None):
    """Returns one life of a model, after printing how it compares with the quiet one."""
    life, began = stories.Life(cluster, name, quiet is None), time.time()
    try:
        with contextlib.ExitStack() as stack:
            stack.callback(life.end)
            story(life, seed)
        life.broken = life.judge(quiet or life)
        for suffix in ("", "_rival"):
            cluster.insist(f"DROP MODEL IF EXISTS {name}{suffix}")
    except StatementError as error:
        life.broken.append(f"after {len(life.steps)} steps: {error}")
    verdict = "".join(f"\n  BROKEN: {text}" for text in dict.fromkeys(life.broken)) or " held"
    print(f"{name}, {time.time() - began:.0f} s, {len(life.answers)} scorings:{verdict}", flush=True)
    return life


def check(cluster, chosen, seed, seconds):
    def repeat(name):
        lives = []
        for number in itertools.count(1):
            lives.append(play(cluster, chosen[name], seed, f"{name}{number}", quiet[name]))
            if time.time() > end or lives[-1].broken:
                break
        return lives

    cluster.insist(f"CREATE TABLE IF NOT EXISTS shipments AS SELECT * FROM TABLE(generate_shipments(0.02, {seed}))")
    print("Kernels:", cluster.value("SELECT array_agg(int8_kernel ORDER BY address) FROM system.nodes"), flush=True)
    with concurrent.futures.ThreadPoolExecutor(len(chosen)) as pool:
        quiet = dict(pool.map(lambda name: (name, play(cluster, chosen[name], seed, f"{name}0")), chosen))
        if any(life.broken for life in quiet.values()):
            return False
        end, draw = time.time() + seconds, random.Random(seed)
        running = [pool.submit(repeat, name) for name in chosen]
        while concurrent.futures.wait(running, timeout=draw.uniform(2, 14)).not_done:
            cluster.inject(draw)
    print(f"{cluster.statements} statements, and the faults {dict(collections.Counter(cluster.faults))}")
    return not any(life.broken for lives in running for life in lives.result())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weft", default="build/weft/bin/weft")
    parser.add_argument("--dir", type=pathlib.Path, required=True, help="a new folder for the nodes and the record")
    parser.add_argument("--port", type=int, required=True, help="the first of 807 free ports")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=120, help="after which no story begins again")
    parser.add_argument("stories", nargs="+", choices=["changes", "search", "large", "lake"])
    given = parser.parse_args()
    given.dir.mkdir()
    with contextlib.ExitStack() as stack:
        cluster = Cluster(given.weft, given.dir.resolve(), given.port, nodes=5, memory="1200M")
        stack.callback(cluster.close)
        for node in range(5):
            cluster.start(node)
        cluster.found()
        chosen = {name: getattr(stories, name) for name in given.stories if name != "lake"}
        if "lake" in given.stories:
            chosen["lake"] = Lake(cluster, stack).story
        cluster.await_whole()
        return 0 if check(cluster, chosen, given.seed, given.seconds) else 1


if __name__ == "__main__":
    sys.exit(main())
