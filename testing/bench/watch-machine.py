#!/usr/bin/env python3
"""Records what a Linux machine and its nodes do, as the kernel counts it, until it is ended.

    watch-machine.py FILE.jsonl.gz PID...

Each line has a moment's totals for the machine, and for each process the bytes that it has read and written, and the milliseconds
for which each kind of thread ran and waited for a core since the line before. Threads are of a kind if their names differ only in digits.
"""

import gzip
import json
import re
import signal
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

PERIOD_SECONDS = 0.25


class Process:
    def __init__(self, pid: str) -> None:
        self.folder = Path("/proc", pid)
        self.nanos: dict[str, tuple[int, int]] = {}
        self.kinds: dict[str, str] = {}

    def read(self) -> dict[str, object]:
        spent: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
        for thread in (self.folder / "task").iterdir():
            with suppress(OSError):
                ran, waited = map(int, (thread / "schedstat").read_bytes().split()[:2])
                ran_before, waited_before = self.nanos.get(thread.name, (0, 0))
                self.nanos[thread.name] = ran, waited
                if ran > ran_before:
                    kind = spent[self.kind_of(thread)]
                    kind[0] += (ran - ran_before) / 1e6
                    kind[1] += (waited - waited_before) / 1e6
        io = dict(line.split(": ") for line in (self.folder / "io").read_text().splitlines())
        return {
            "threads": {kind: [round(ran), round(waited)] for kind, (ran, waited) in spent.items() if ran >= 0.5},
            "disk_kilobytes": [int(io["read_bytes"]) // 1000, int(io["write_bytes"]) // 1000],
        }

    def kind_of(self, thread: Path) -> str:
        if thread.name not in self.kinds:
            self.kinds[thread.name] = re.sub(r"[-#_. ]*\d.*", "", (thread / "comm").read_text().strip()) or "query"
        return self.kinds[thread.name]


def machine() -> dict[str, object]:
    names = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {"ticks": dict(zip(names, ticks, strict=True)), "busiest_disk_millis": max(int(disk[12]) for disk in disks)}


def main(file: str, *pids: str) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    processes = [Process(pid) for pid in pids]
    with gzip.open(file, "wt") as out:
        while True:
            line = {"time": round(time.time(), 2), "machine": machine(), "nodes": [each.read() for each in processes]}
            print(json.dumps(line, separators=(",", ":")), file=out)
            time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)


if __name__ == "__main__":
    main(*sys.argv[1:])
