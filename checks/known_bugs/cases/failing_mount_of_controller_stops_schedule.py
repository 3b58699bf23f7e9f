"""A schedule must take backups while only the mount of the node that leads the control group fails.

Reading the repository's descriptor fails there. With --hang, it blocks, which takes up to two minutes. --control leaves the mount intact. Needs root, for a mount namespace.
"""
import sys

from controller_without_mount_fails_schedule import run_scenario
from local_cluster import run_case

if __name__ == "__main__":
    SETUP_COMMAND, TIMEOUT_SECONDS = ("mkdir search && mkfifo search/repository", 120) if "--hang" in sys.argv else ("mkdir -p search/repository", 40)
    run_case(lambda is_control: run_scenario(is_control, SETUP_COMMAND, TIMEOUT_SECONDS))
