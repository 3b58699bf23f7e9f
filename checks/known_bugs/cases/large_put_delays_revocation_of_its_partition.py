"""A revocation in a bulk request must not wait for the indexing of a text of 8 MB that precedes it in the same partition.

The setup is that of attachment_delays_bulk_revocation. With --control, the text has 152 KB.
"""
import functools

from attachment_delays_bulk_revocation import run_scenario
from local_cluster import run_case

if __name__ == "__main__":
    run_case(functools.partial(run_scenario, is_attachment_in_bulk=True, uses_home_partition=True))
