"""A refused request must leave its audit entry, even if the router exits while its log's disk is full.

With --control, the disk has space again before the router exits.
"""
from full_log_disk_loses_audit_entry_of_read import send_read
from local_cluster import run_case
from small_disk_support import enter_mount_namespace

if __name__ == "__main__":
    enter_mount_namespace()
    run_case(lambda is_control: ((503, True), send_read(is_control)))
