"""As earlier_repair_forgets_its_mistake, but nobody runs `upgrade finalize`."""
from earlier_repair_forgets_its_mistake import run_scenario
from local_cluster import run_case

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, is_finalized=False))
