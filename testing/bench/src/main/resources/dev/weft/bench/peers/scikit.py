"""scikit-learn's multi-layer perceptron or boosted trees, on examples in the format that single.py describes.

The perceptron gets categories and keys one-hot, in a sparse matrix. The trees take categories as they are, and cannot take
keys, which have more than 255 values. Only fitting is timed. The last line is JSON.
"""
import argparse
import json
import os
import time
import warnings


def sizes(text):
    return [int(size) for size in text.split(",") if size]


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("examples")
parser.add_argument("--held-out", required=True)
parser.add_argument("--learner", choices=["perceptron", "trees"], required=True)
for name in ["categories", "bags", "keys", "hidden"]:
    parser.add_argument("--" + name, type=sizes, default=[])
for name in ["numbers", "classes", "batch", "epochs"]:
    parser.add_argument("--" + name, type=int, default=0)
args = parser.parse_args()

# An older OpenBLAS takes a new processor for a very old one, and runs at a quarter of its speed.
with open("/proc/cpuinfo") as processor:
    os.environ["OPENBLAS_CORETYPE"] = "SkylakeX" if "avx512f" in processor.read() else "Haswell"
# Threads that spin at each barrier are many times slower as soon as anything else uses the cores.
os.environ["OMP_WAIT_POLICY"] = "passive"

import numpy
from scipy import sparse
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.metrics import log_loss, roc_auc_score
from sklearn.neural_network import MLPClassifier
from sklearn.preprocessing import OneHotEncoder, StandardScaler

CODES = args.categories + args.bags + args.keys


def load(path):
    words = numpy.fromfile(path, dtype=numpy.int32).byteswap().reshape(-1, 1 + args.numbers + len(CODES))
    return words[:, 0], words[:, 1:1 + args.numbers].copy().view(numpy.float32), words[:, 1 + args.numbers:]


labels, numbers, codes = load(args.examples)
held_labels, held_numbers, held_codes = load(args.held_out)
if args.learner == "trees":
    learner = HistGradientBoostingClassifier(
        max_iter=200, random_state=1, categorical_features=[args.numbers + index for index in range(len(args.categories))])

    def inputs(numbers, codes):
        return numpy.hstack([numbers, codes[:, :len(args.categories)]])
else:
    learner = MLPClassifier(args.hidden, batch_size=args.batch, max_iter=args.epochs, random_state=1)
    scaler = StandardScaler().fit(numbers)
    one_hot = OneHotEncoder(categories=[numpy.arange(count) for count in CODES], dtype=numpy.float32).fit(codes[:1])

    def inputs(numbers, codes):
        return sparse.hstack([numpy.nan_to_num(scaler.transform(numbers)), one_hot.transform(codes)], format="csr")

examples = inputs(numbers, codes)
warnings.simplefilter("ignore")
start = time.perf_counter()
learner.fit(examples, labels)
seconds = time.perf_counter() - start
scores = learner.predict_proba(inputs(held_numbers, held_codes))[:, 1]
print(json.dumps(dict(seconds=seconds, iterations=learner.n_iter_, loss=log_loss(held_labels, scores),
                      auc=roc_auc_score(held_labels, scores))))
