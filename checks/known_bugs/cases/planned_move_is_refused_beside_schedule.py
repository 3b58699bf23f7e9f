"""A planned move that names a backup must open the standby, also if the primary's schedule has since taken backups without changes.

--control stops the schedule first.
"""
from local_cluster import run_case
from planned_move_refuses_its_backup import run_scenario

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, follows_advice=False))
