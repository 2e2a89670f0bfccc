"""A classifier in one PyTorch process, with its examples in memory: ReLU layers, softmax cross-entropy and Adam.

The examples are a file of big-endian 4-byte words, one row after another. A row has its label, then --numbers floats, then a
code for each of --categories, which are fed one-hot, then a code for each of --bags, which are fed through a sparse first
layer, and then one for each of --keys, which get sparse embeddings. Each of those three options lists the numbers of codes.

Only the loop over the batches is timed. The last line is JSON, with the AUC if there are --held-out examples.
"""
import argparse
import ctypes
import json
import os
import time


def sizes(text):
    return [int(size) for size in text.split(",") if size]


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("examples")
parser.add_argument("--held-out")
for name in ["categories", "bags", "keys", "hidden"]:
    parser.add_argument("--" + name, type=sizes, default=[])
for name, default in dict(numbers=0, classes=2, batch=256, embedding_size=32, learning_rate=0.001, threads=1,
                          iterations=0, seconds=0.0).items():
    parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
args = parser.parse_args()

# Each of these makes the peer faster, and must come before PyTorch is loaded. With its OpenMP build, OpenBLAS shares
# PyTorch's threads instead of fighting them for the cores. An older OpenBLAS takes a new processor for a very old one.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = str(args.threads)
os.environ.pop("OPENBLAS_L2_SIZE", None)
with open("/proc/cpuinfo") as processor:
    os.environ["OPENBLAS_CORETYPE"] = "SkylakeX" if "avx512f" in processor.read() else "Haswell"
for library in ["libopenblas.so.0", "libblas.so.3"]:
    path = f"/usr/lib/{os.uname().machine}-linux-gnu/openblas-openmp/{library}"
    if os.path.exists(path):
        ctypes.CDLL(path, mode=ctypes.RTLD_GLOBAL)
# Freed tensors stay in the heap, or each iteration would fault their pages in again.
MMAP_MAX, TRIM_THRESHOLD = -4, -1
ctypes.CDLL(None).mallopt(MMAP_MAX, 0)
ctypes.CDLL(None).mallopt(TRIM_THRESHOLD, -1)

import numpy
import torch
from torch import nn

torch.set_num_threads(args.threads)
torch.set_flush_denormal(True)
torch.manual_seed(1)
FIRST_CATEGORY = 1 + args.numbers
FIRST_BAG = FIRST_CATEGORY + len(args.categories)
FIRST_KEY = FIRST_BAG + len(args.bags)


def load(path):
    words = numpy.fromfile(path, dtype=numpy.int32).byteswap(inplace=True)
    return torch.from_numpy(words.reshape(-1, FIRST_KEY + len(args.keys)))


def standardise(training, held_out):
    """In place, and by the training examples alone. A missing number becomes the mean."""
    for column in range(1, FIRST_CATEGORY):
        sample = training[::max(1, len(training) // 1_000_000), column].view(torch.float32)
        known = sample[~sample.isnan()]
        mean, deviation = known.mean(), known.std().clamp(min=1e-30)
        for examples in [training, *held_out]:
            examples[:, column].view(torch.float32).sub_(mean).div_(deviation).nan_to_num_(0)


def starts(counts):
    return torch.tensor([sum(counts[:index]) for index in range(len(counts))], dtype=torch.int64)


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.category_starts, self.bag_starts = starts(args.categories), starts(args.bags)
        self.embeddings = nn.ModuleList(nn.Embedding(keys, args.embedding_size, sparse=True) for keys in args.keys)
        self.bags = nn.EmbeddingBag(sum(args.bags), args.hidden[0], mode="sum") if args.bags else None
        widths = [args.numbers + sum(args.categories) + len(args.keys) * args.embedding_size, *args.hidden, args.classes]
        self.layers = nn.ModuleList(nn.Linear(inputs, outputs) for inputs, outputs in zip(widths, widths[1:]))
        for layer in self.layers[:-1]:
            nn.init.kaiming_normal_(layer.weight)
        for embedding in self.embeddings:
            nn.init.zeros_(embedding.weight)

    def forward(self, rows):
        parts = [rows[:, 1:FIRST_CATEGORY].view(torch.float32)]
        if args.categories:
            hot = rows[:, FIRST_CATEGORY:FIRST_BAG].long() + self.category_starts
            parts.append(torch.zeros(len(rows), sum(args.categories)).scatter_(1, hot, 1.0))
        parts += [embedding(rows[:, FIRST_KEY + index]) for index, embedding in enumerate(self.embeddings)]
        values = self.layers[0](torch.cat(parts, 1) if len(parts) > 1 else parts[0])
        if self.bags is not None:
            values = values + self.bags(rows[:, FIRST_BAG:FIRST_KEY].long() + self.bag_starts)
        for layer in self.layers[1:]:
            values = layer(values.relu_())
        return values


def batches(examples):
    while True:
        order = torch.randperm(len(examples))
        for start in range(0, len(examples) - args.batch + 1, args.batch):
            yield examples.index_select(0, order[start:start + args.batch])


def area_under_curve(network, examples):
    with torch.no_grad():
        scores = torch.cat([network(rows).softmax(1)[:, 1] for rows in examples.split(args.batch)])
    positive = examples[:, 0][scores.argsort()] == 1
    negatives_below = (~positive).cumsum(0)[positive]
    return negatives_below.sum().item() / (positive.sum().item() * (~positive).sum().item())


def main():
    examples = load(args.examples)
    held_out = [load(args.held_out)] if args.held_out else []
    standardise(examples, held_out)
    network = Network()
    dense = [weights for name, weights in network.named_parameters() if not name.startswith("embeddings")]
    optimizers = [torch.optim.Adam(dense, args.learning_rate)]
    if args.keys:
        optimizers.append(torch.optim.SparseAdam(list(network.embeddings.parameters()), args.learning_rate))
    start = time.perf_counter()
    for iteration, rows in enumerate(batches(examples), 1):
        loss = nn.functional.cross_entropy(network(rows), rows[:, 0].long())
        loss.backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad(set_to_none=True)
        seconds = time.perf_counter() - start
        if iteration == args.iterations or 0 < args.seconds <= seconds:
            break
    report = dict(seconds=seconds, iterations=iteration, loss=loss.item())
    if args.held_out:
        report["auc"] = area_under_curve(network, *held_out)
    print(json.dumps(report))


main()
