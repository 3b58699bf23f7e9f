"""A comment after the statement in a customized changes.sql must not keep the feeder from sending documents.

The script builds the feeder from a copy of the example. --control leaves changes.sql unchanged.
"""
import os
import shutil
import subprocess

from feeder_support import start_database, start_feeder
from local_cluster import poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    with start_database() as database, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        source_directory = shutil.copytree(os.environ["GENSWITCH_SOURCE"], f"{cluster.directory}/source", ignore=shutil.ignore_patterns(".git"))
        example_directory = f"{source_directory}/examples/postgresql"
        with open(f"{example_directory}/changes.sql", "a") as query_file:
            query_file.write("" if is_control else "-- TODO: add the attribute priority.\n")
        subprocess.run(["go", "build", "-trimpath", "-o", f"{cluster.directory}/feeder", "."], cwd=example_directory, check=True)
        with start_feeder(cluster, database):
            database.run_sql("INSERT INTO tickets VALUES ('acme', 1, 'A ticket', 'open', 'ann', 'support')")
            is_sent = poll_until(lambda: cluster.summarize_search()[3], 20)
        with open(f"{cluster.directory}/feeder.log") as log_file:
            print("log:", repr(log_file.read()[-400:]))
        return True, is_sent


if __name__ == "__main__":
    run_case(run_scenario)
