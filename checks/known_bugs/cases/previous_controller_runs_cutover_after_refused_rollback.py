"""A refused rollback must cancel the pending cutover, also if the previous release becomes the controller before the finalization.

With --control, the node restarts with the new release.
"""
from local_cluster import run_case
from previous_controller_runs_canceled_cutover import run_scenario

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, requires_promise=False))
