"""As repair_by_6ac343d_has_no_fence, but no operator adds the fences."""
from local_cluster import run_case
from repair_by_6ac343d_has_no_fence import run_scenario

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, adds_fences=False))
