"""The main job in PyTorch: a float32 ReLU network, softmax cross-entropy and plain SGD, on one batch held in memory.

  ddp       DistributedDataParallel over gloo. Every rank holds the whole model.
  ddp_bfloat16  The same under autocast. It sends gradients as float32 or bfloat16, whichever a short trial finds faster.
  zero3     Weights are sharded evenly and gathered a layer ahead. Gradients are reduce-scattered.
  pipeline  GPipe over consecutive layers, with --replicas copies of the pipeline that add up their gradients.

On one machine it starts a rank on each allowed core:   pytorch.py ddp --ranks 8
On many, run on each:   RANK=i MASTER_ADDR=host0 pytorch.py zero3 --ranks 25 --width 6110 --batch 8192
Set GLOO_SOCKET_IFNAME if a host's name does not resolve to the interface that its peers reach.

Rank 0 prints the median rate of the timed iterations. Start-up, reading data and saving the model are not timed.
All modes start from the same weights, so after the same number of iterations they print the same loss, up to rounding.
"""
import argparse
import ctypes
import datetime
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["ddp", "ddp_bfloat16", "zero3", "pipeline"])
    defaults = dict(ranks=8, inputs=256, width=2048, layers=12, classes=16, batch=4096, learning_rate=0.001,
                    replicas=1, micro_batches=16, warm_up=2, iterations=20)
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help=f"default {default}")
    return parser.parse_args()


def start_local_ranks(count):
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        environment = dict(os.environ, GLOO_SOCKET_IFNAME="lo", RENDEZVOUS=f"file://{folder}/ranks",
                           GLIBC_TUNABLES="glibc.malloc.hugetlb=1")
        ranks = [subprocess.Popen(["taskset", "-c", str(cores[rank % len(cores)]), sys.executable, *sys.argv],
                                  env=dict(environment, RANK=str(rank))) for rank in range(count)]
        failed = any(os.wait()[1] for _ in ranks)
        for rank in ranks:
            rank.terminate()
    return int(failed)


def tune_process():
    """Each of these makes the peer faster. They must come before PyTorch is loaded."""
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    # An older OpenBLAS takes a new processor for a very old one, and runs at a quarter of its speed.
    os.environ.pop("OPENBLAS_L2_SIZE", None)
    with open("/proc/cpuinfo") as processor:
        os.environ["OPENBLAS_CORETYPE"] = "SkylakeX" if "avx512f" in processor.read() else "Haswell"
    # Freed tensors stay in the heap, or each iteration would fault their pages in again.
    mmap_max, trim_threshold = -4, -1
    ctypes.CDLL(None).mallopt(mmap_max, 0)
    ctypes.CDLL(None).mallopt(trim_threshold, -1)
    # Gloo's threads share the core with the arithmetic.
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


args = parse_arguments()
if "RANK" not in os.environ:
    sys.exit(start_local_ranks(args.ranks))
tune_process()

import torch
import torch.distributed as dist
import torch.nn.functional as F

RANK = int(os.environ["RANK"])
SIZES = [args.inputs] + [args.width] * (args.layers - 1) + [args.classes]
LAST = args.layers - 1


def examples(part, parts):
    torch.manual_seed(0)
    features = torch.randn(args.batch, args.inputs)
    labels = (features @ torch.randn(args.inputs, args.classes)).argmax(1)
    return features.tensor_split(parts)[part], labels.tensor_split(parts)[part]


def layer_size(layer):
    return (SIZES[layer] + 1) * SIZES[layer + 1]


def weights_and_biases(flat, layer):
    weights = SIZES[layer] * SIZES[layer + 1]
    return flat[:weights].view(SIZES[layer + 1], SIZES[layer]), flat[weights:layer_size(layer)]


def initial(layer):
    flat = torch.zeros(layer_size(layer))
    torch.manual_seed(1 + layer)
    torch.nn.init.kaiming_normal_(weights_and_biases(flat, layer)[0])
    return flat


def forward(inputs, flat, layer):
    sums = F.linear(inputs, *weights_and_biases(flat, layer))
    return sums.relu_() if layer < LAST else sums


def loss_and_errors(logits, labels):
    loss = F.cross_entropy(logits, labels, reduction="sum").item() / args.batch
    return loss, (logits.softmax(1) - F.one_hot(labels, args.classes)) / args.batch


def backward(errors, inputs, flat, layer):
    return torch.ops.aten.threshold_backward(errors @ weights_and_biases(flat, layer)[0], inputs, 0)


def sum_gradient(errors, inputs, into, layer, keep):
    """With keep = 1 the product adds in place, which saves the pass over memory that autograd would make."""
    weights, biases = weights_and_biases(into, layer)
    weights.addmm_(errors.t(), inputs, beta=keep)
    biases.copy_(errors.sum(0) + biases if keep else errors.sum(0))


def wait(requests):
    for request in requests:
        request.wait()


# Each mode returns a function that trains for one iteration and gives this rank's share of the loss.


def ddp(autocast=False, send=None):
    features, labels = examples(RANK, args.ranks)
    modules = []
    for layer in range(args.layers):
        linear = torch.nn.Linear(SIZES[layer], SIZES[layer + 1])
        linear.weight.data, linear.bias.data = weights_and_biases(initial(layer), layer)
        modules += [linear, torch.nn.ReLU(inplace=True)]
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Sequential(*modules[:-1]), gradient_as_bucket_view=True)
    if send:
        model.register_comm_hook(None, send)
    optimizer = torch.optim.SGD(model.parameters(), args.learning_rate)

    def iterate():
        optimizer.zero_grad(set_to_none=True)
        with torch.autocast("cpu", torch.bfloat16, enabled=autocast):
            loss = F.cross_entropy(model(features), labels)
        loss.backward()
        optimizer.step()
        return loss.item() / args.ranks

    return iterate


def send_as_bfloat16(_, bucket):
    narrow = bucket.buffer().bfloat16().div_(args.ranks)
    return dist.all_reduce(narrow, async_op=True).get_future().then(lambda done: bucket.buffer().copy_(done.value()[0]))


def ddp_bfloat16():
    if not torch.backends.mkldnn.is_available():
        sys.exit("this PyTorch lacks oneDNN, without which bfloat16 is very slow")

    def seconds_of(send):
        iterate = ddp(True, send)
        seconds = torch.zeros(args.warm_up + 3)
        for iteration in range(len(seconds)):
            start = time.perf_counter()
            iterate()
            seconds[iteration] = time.perf_counter() - start
        dist.all_reduce(seconds)
        return seconds[args.warm_up:].median()

    return ddp(True, min([None, send_as_bfloat16], key=seconds_of))


def zero3():
    """Written by hand, because PyTorch's own FSDP needs CUDA."""
    features, labels = examples(RANK, args.ranks)
    others = [(RANK + distance) % args.ranks for distance in range(1, args.ranks)]
    shards = [torch.zeros(-(-layer_size(layer) // args.ranks)) for layer in range(args.layers)]
    for layer, shard in enumerate(shards):
        mine = slice(RANK * len(shard), min((RANK + 1) * len(shard), layer_size(layer)))
        shard[:max(0, mine.stop - mine.start)] = initial(layer)[mine]
    # Neighbouring layers take turns in two buffers of each kind. Fresh ones would fragment the heap to gigabytes.
    wholes, gradients, received = (torch.empty(count, args.ranks * max(map(len, shards))) for count in (2, 2, 1))

    def buffer(kind, layer):
        return kind[layer % len(kind), :args.ranks * len(shards[layer])].view(args.ranks, -1)

    def exchange(outgoing, incoming, tag):
        """Point to point, which fills the buffer in place, as gloo's collectives do not."""
        incoming[RANK] = outgoing[RANK]
        return ([dist.irecv(incoming[rank], rank, tag=tag) for rank in others]
                + [dist.isend(outgoing[rank], rank, tag=tag) for rank in others])

    def gather(layer):
        whole = buffer(wholes, layer)
        return whole.view(-1), exchange([shards[layer]] * args.ranks, whole, 2 * layer)

    def gathered(layers):
        ahead = gather(layers[0])
        for position, layer in enumerate(layers):
            flat, requests = ahead
            wait(requests)
            if position + 1 < len(layers):
                ahead = gather(layers[position + 1])
            yield layer, flat

    def update(layer, parts, requests):
        wait(requests)
        shards[layer].sub_(parts.sum(0), alpha=args.learning_rate)

    def iterate():
        activations = [features]
        for layer, flat in gathered(range(args.layers)):
            activations.append(forward(activations[-1], flat, layer))
        loss, errors = loss_and_errors(activations.pop(), labels)
        scattering = None
        for layer, flat in gathered(range(LAST, -1, -1)):
            inputs = activations.pop()
            gradient = buffer(gradients, layer)
            gradient.view(-1)[layer_size(layer):] = 0
            sum_gradient(errors, inputs, gradient.view(-1), layer, keep=0)
            if scattering:
                update(*scattering)
            parts = buffer(received, layer)
            scattering = layer, parts, exchange(gradient, parts, 2 * layer + 1)
            if layer > 0:
                errors = backward(errors, inputs, flat, layer)
        update(*scattering)
        return loss

    return iterate


def pipeline():
    stages, wide = args.ranks // args.replicas, args.layers - 2
    if args.ranks % args.replicas or stages > wide:
        sys.exit(f"--ranks must be --replicas times a number of stages, which is at most {wide}")
    replica, stage = divmod(RANK, stages)
    first, last = stage == 0, stage == stages - 1
    twins = [dist.new_group(range(each, args.ranks, stages)) for each in range(stages)][stage]
    # The thin first and last layers ride with their neighbours.
    mine = [layer for layer in range(args.layers) if min(max(layer - 1, 0), wide - 1) * stages // wide == stage]
    parameters = {layer: initial(layer) for layer in mine}
    gradients = {layer: torch.empty(layer_size(layer)) for layer in mine}
    features, labels = (part.tensor_split(args.micro_batches) for part in examples(replica, args.replicas))

    def receive(source):
        buffers = [torch.empty(len(rows), args.width) for rows in labels]
        requests = [dist.irecv(buffer, source, tag=micro) for micro, buffer in enumerate(buffers)]
        return (buffer for buffer, request in zip(buffers, requests) if request.wait() or True)

    def iterate():
        arriving = features if first else receive(RANK - 1)
        returning = [] if last else receive(RANK + 1)
        loss, kept, sends = 0.0, [], []
        for micro, values in enumerate(arriving):
            kept.append({})
            for layer in mine:
                kept[micro][layer] = values
                values = forward(values, parameters[layer], layer)
            if last:
                share, errors = loss_and_errors(values, labels[micro])
                loss += share
                returning.append(errors)
            else:
                sends.append(dist.isend(values, RANK + 1, tag=micro))
        for micro, errors in enumerate(returning):
            errors_of = {}
            for layer in reversed(mine):
                errors_of[layer] = errors
                if layer > 0:
                    errors = backward(errors, kept[micro][layer], parameters[layer], layer)
            # The previous stage need not wait for this one's gradients.
            if not first:
                sends.append(dist.isend(errors, RANK - 1, tag=micro))
            for layer in mine:
                sum_gradient(errors_of[layer], kept[micro][layer], gradients[layer], layer, keep=min(micro, 1))
        wait(sends)
        for layer in mine:
            if args.replicas > 1:
                dist.all_reduce(gradients[layer], group=twins)
            parameters[layer].sub_(gradients[layer], alpha=args.learning_rate)
        return loss

    return iterate


def main():
    torch.set_num_threads(1)
    os.environ.setdefault("MASTER_PORT", "15000")
    dist.init_process_group("gloo", init_method=os.environ.get("RENDEZVOUS", "env://"), rank=RANK,
                            world_size=args.ranks, timeout=datetime.timedelta(minutes=5))
    iterate = dict(ddp=ddp, ddp_bfloat16=ddp_bfloat16, zero3=zero3, pipeline=pipeline)[args.mode]()
    dist.barrier()
    seconds = []
    for iteration in range(1, args.warm_up + args.iterations + 1):
        start = time.perf_counter()
        loss = torch.tensor(iterate())
        dist.all_reduce(loss)
        seconds.append(time.perf_counter() - start)
        if RANK == 0:
            print(f"iteration {iteration}: {seconds[-1]:.3f} s, loss {loss.item():.5f}", file=sys.stderr, flush=True)
    megabytes = torch.tensor(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024)
    dist.all_reduce(megabytes, dist.ReduceOp.MAX)
    if RANK == 0:
        rates = [args.batch / each for each in seconds[args.warm_up:]]
        rate = statistics.median(rates)
        gigaflops = 6e-9 * sum(map(layer_size, range(args.layers))) * rate
        print(f"{rate:.1f} samples/s ({min(rates):.1f} to {max(rates):.1f}), {gigaflops:.0f} GFLOP/s, "
              f"loss {loss.item():.5f}, at most {megabytes.item()} MB a rank")


main()
