"""Behind a proxy that replaces User-Agent, the previous release's import must send no grant after a withheld edit that reuses the stored version.

--control connects to the router directly.
"""
from earlier_import_behind_proxy_exposes_text import run_scenario
from local_cluster import run_case

if __name__ == "__main__":
    run_case(lambda is_control: run_scenario(is_control, withheld_version=7))
