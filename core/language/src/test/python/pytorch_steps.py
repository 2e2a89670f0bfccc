"""Records 20 steps of PyTorch, in float64, for PyTorchTest to compare the standard network with.

    python3 src/test/python/pytorch_steps.py > src/test/golden/pytorch-steps.txt

Each paragraph has a network's options, its 20 losses, and its final parameters. Both sides make the initial parameters and
the batches from the same sines.
"""
import math

import torch
from torch import nn, optim
from torch.nn import functional
from torch.optim import lr_scheduler

ROWS, FEATURES, CLASSES, STEPS = 13, 5, 3, 20
DEFAULTS = dict(task="classification", hidden="6,4", activation="relu", optimizer="adam", learning_rate=0.02, weight_decay=0,
                clip_norm=0, warmup_iterations=0, decay_iterations=0, decay_shape="cosine", decay_to=0.1, block_layers=0,
                normalization="none", quantile=0, weighted=False)
CASES = [
    dict(optimizer="sgd", learning_rate=0.2, weight_decay=0.05),
    dict(optimizer="momentum", activation="tanh", weight_decay=0.05, weighted=True),
    dict(activation="sigmoid", weight_decay=0.05),
    dict(optimizer="adamw", activation="gelu", weight_decay=0.5),
    dict(optimizer="sgd", learning_rate=0.5, clip_norm=0.3),
    dict(optimizer="adamw", weight_decay=0.5, warmup_iterations=5, decay_iterations=14),
    dict(optimizer="momentum", warmup_iterations=3, decay_iterations=9, decay_shape="linear", decay_to=0.25),
    dict(normalization="layer"),
    dict(hidden="4,4,4", block_layers=1, normalization="rms", activation="gelu"),
    dict(hidden="4,6,4,4", block_layers=2, optimizer="sgd", learning_rate=0.1),
    dict(hidden="4,6,4,5,4", block_layers=2, normalization="layer", optimizer="adamw", weight_decay=0.1, clip_norm=0.5,
         warmup_iterations=4, decay_iterations=16, weighted=True),
    dict(task="regression", weighted=True),
    dict(task="regression", quantile=0.9),
    dict(task="regression", quantile=0.25, weighted=True, hidden="4,6,4", block_layers=2, normalization="layer"),
]


def sines(rows, cols, salt):
    values = [[math.sin(salt + 1.7 * row * row + 2.3 * col + row * col) for col in range(cols)] for row in range(rows)]
    return torch.tensor(values, dtype=torch.float32).double()


class RmsNorm(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(width))

    def forward(self, x):
        return x * torch.rsqrt(x.pow(2).mean(1, keepdim=True) + 1e-5) * self.weight


class Network(nn.Module):
    def __init__(self, case):
        super().__init__()
        hidden = [int(width) for width in case["hidden"].split(",")]
        widths = [FEATURES] + hidden + [CLASSES if case["task"] == "classification" else 1]
        self.block = case["block_layers"]
        self.activation = getattr(functional, case["activation"])
        self.linears = nn.ModuleList(nn.Linear(inputs, outputs) for inputs, outputs in zip(widths, widths[1:]))
        norm = dict(none=nn.Identity, layer=nn.LayerNorm, rms=RmsNorm)[case["normalization"]]
        self.norms = nn.ModuleList(norm(width) if self.on_stream(n) else nn.Identity() for n, width in enumerate(hidden))
        self.double()
        for layer, linear in enumerate(self.linears, 1):
            linear.weight.data = sines(linear.in_features, linear.out_features, layer).t().contiguous() / 2
            linear.bias.data = sines(1, linear.out_features, layer + 0.5)[0] / 2

    def on_stream(self, n):
        return self.block == 0 or n % self.block == 0

    def forward(self, x):
        stream = 0
        for n, norm in enumerate(self.norms):
            x = self.linears[n](x)
            if self.block and self.on_stream(n):
                x = stream = stream + x
            x = self.activation(norm(x))
        return self.linears[-1](x)

    def named_like_wefts(self):
        for layer, linear in enumerate(self.linears, 1):
            yield f"weights[{layer}]", linear.weight.t()
            yield f"biases[{layer}]", linear.bias
        for layer, norm in enumerate(self.norms, 1):
            for name, values in norm.named_parameters():
                yield f"{dict(weight='norm_gains', bias='norm_biases')[name]}[{layer}]", values


def optimizer_and_schedule(case, parameters):
    kind = dict(sgd=optim.SGD, momentum=optim.SGD, adam=optim.Adam, adamw=optim.AdamW)[case["optimizer"]]
    more = dict(momentum=0.9) if case["optimizer"] == "momentum" else {}
    optimizer = kind(parameters, lr=case["learning_rate"], weight_decay=case["weight_decay"], **more)
    warmup, decay = case["warmup_iterations"], case["decay_iterations"]
    if not warmup:
        return optimizer, lr_scheduler.ConstantLR(optimizer, 1)
    rise = lr_scheduler.LinearLR(optimizer, 1 / warmup, 1, warmup - 1)
    fall = (lr_scheduler.LinearLR(optimizer, 1, case["decay_to"], decay) if case["decay_shape"] == "linear"
            else lr_scheduler.CosineAnnealingLR(optimizer, decay, case["decay_to"] * case["learning_rate"]))
    return optimizer, lr_scheduler.SequentialLR(optimizer, [rise, fall], [warmup])


def losses(case, outputs, step):
    if case["task"] == "classification":
        return functional.cross_entropy(outputs, sines(ROWS, CLASSES, 10 * step).argmax(1), reduction="none")
    miss = (sines(ROWS, 1, 10 * step) - outputs)[:, 0]
    return torch.maximum(case["quantile"] * miss, (case["quantile"] - 1) * miss) if case["quantile"] else miss ** 2


def record(case):
    network = Network(case)
    optimizer, schedule = optimizer_and_schedule(case, network.parameters())
    history = []
    for step in range(1, STEPS + 1):
        weights = sines(ROWS, 1, -step)[:, 0].abs() if case["weighted"] else torch.ones(ROWS)
        loss = (losses(case, network(sines(ROWS, FEATURES, 10 * step)), step) * weights).sum() / weights.sum()
        optimizer.zero_grad()
        loss.backward()
        if case["clip_norm"]:
            nn.utils.clip_grad_norm_(network.parameters(), case["clip_norm"])
        optimizer.step()
        schedule.step()
        history.append(loss.item())
    lines = [("losses", history)] + [(name, values.flatten().tolist()) for name, values in network.named_like_wefts()]
    return "\n".join([" ".join(f"{name}={value}" for name, value in case.items())]
                     + [" ".join([name] + [f"{value:.6f}" for value in values]) for name, values in lines])


print("\n\n".join([f"Written by pytorch_steps.py with PyTorch {torch.__version__}."] + [record(DEFAULTS | case) for case in CASES]))
