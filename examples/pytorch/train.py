"""Fits y = 3x with gloo, and resumes from a checkpoint after an elastic restart.

Usage: torchrun --rdzv-backend rootcast --rdzv-id ID --nproc-per-node N --max-restarts 3 train.py KEY [SECONDS]
KEY holds the checkpoint. SECONDS is a pause after each step, which leaves time to kill a rank.
"""

import json
import os
import sys
import time

import torch
import torch.distributed as dist

import rootcast.torch

STEP_COUNT = 30


def train_model(checkpoint_key: str, pause_seconds: float) -> None:
    session, rank = rootcast.Client().new_session(), dist.get_rank()
    [checkpoint] = session.get_values([checkpoint_key])
    first_step, weight = json.loads(checkpoint or "[0, 0.0]")
    layer = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.constant_(layer.weight, weight)
    model = torch.nn.parallel.DistributedDataParallel(layer)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.2)
    # The ranks' targets have the mean 3, so only averaged gradients find that weight.
    target = 3 + rank - (dist.get_world_size() - 1) / 2
    for step in range(first_step, STEP_COUNT):
        optimizer.zero_grad()
        (model(torch.ones(1)) - target).square().backward()
        optimizer.step()
        if rank == 0:
            session.put(checkpoint_key, json.dumps([step + 1, layer.weight.item()]).encode())
        if step == first_step + 1:
            sys.stdout.write(f"rank {rank} is training, and has PID {os.getpid()}\n")
        time.sleep(pause_seconds)
    sys.stdout.write(f"rank {rank} started at step {first_step}, and has weight {layer.weight.item():.3f}\n")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    dist.init_process_group("gloo", init_method="rootcast://")
    train_model(sys.argv[1], float(sys.argv[2]) if sys.argv[2:] else 0)
    dist.destroy_process_group()
