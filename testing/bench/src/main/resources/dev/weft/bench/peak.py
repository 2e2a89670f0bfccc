"""Prints one core's native float32 BLAS rate in GFLOP/s. The caller runs one of these on every core at once."""
import os
import statistics
import time

os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"
# A kernel forced by the environment, or an unknown processor, can halve the yardstick and so double our share of it.
os.environ.pop("OPENBLAS_L2_SIZE", None)
os.environ.pop("OPENBLAS_CORETYPE", None)
with open("/proc/cpuinfo") as processor:
    if "avx512f" in processor.read():
        os.environ["OPENBLAS_CORETYPE"] = "SkylakeX"

import numpy

SIZE = 2048
SECONDS = 8

left, right, result = (numpy.random.rand(SIZE, SIZE).astype("f4") for _ in range(3))
rates = []
end = time.perf_counter() + SECONDS
while time.perf_counter() < end:
    start = time.perf_counter()
    numpy.matmul(left, right, out=result)
    rates.append(2 * SIZE**3 / (time.perf_counter() - start) / 1e9)
print(f"{statistics.median(rates):.1f}")
