"""After `recover`, `restore activate` must not open a partition that has only a part of a backup.

The setup and --control are those of recover_opens_partial_restore.py.
"""
from local_cluster import run_case
from recover_opens_partial_restore import run_scenario

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, repeats_activation=True))
