"""As alternating_lines_delay_revocation, but the second request repeats the members of the first."""
from alternating_lines_delay_revocation import run_scenario
from local_cluster import run_case

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, repeats_members=True))
