#!/usr/bin/env python3
"""Two disks that are restored across reboots silently undo a revocation, once the router that acknowledged it has restarted too.

With --control, one of the machines does not reboot, and its mark stops the partition.
"""
from k6_two_old_disks import run_case

if __name__ == "__main__":
    run_case(restarts_router=True)
