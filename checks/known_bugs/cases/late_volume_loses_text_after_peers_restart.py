"""As late_volume_loses_last_intact_text, but the two nodes with the damaged copies restart just before the volume returns.

With --control, the third node stays down instead of starting without its volume.
"""
from late_volume_loses_last_intact_text import run_scenario
from local_cluster import run_case

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, restarts_peers=True))
