"""Runs the feeder of examples/postgresql on a temporary database server."""
import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator

from local_cluster import Cluster, run_case

EXAMPLE_DIRECTORY = os.path.join(os.environ["GENSWITCH_SOURCE"], "examples", "postgresql")


def run_sql(*arguments: str) -> str:
    return subprocess.check_output(["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", *arguments], cwd=EXAMPLE_DIRECTORY, text=True)


@contextlib.contextmanager
def start_feeder(cluster: Cluster, router_url: str) -> Iterator[None]:
    feeder_path = f"{cluster.directory}/feeder"
    subprocess.run(["go", "build", "-trimpath", "-o", feeder_path, "."], cwd=EXAMPLE_DIRECTORY, check=True)
    environment = {"GENSWITCH_URL": router_url, "GENSWITCH_TOKEN": cluster.token, "DATABASE_URL": ""}
    with subprocess.Popen([feeder_path], stderr=subprocess.DEVNULL, env=os.environ | environment) as feeder:
        try:
            yield
        finally:
            feeder.kill()


def run_case_with_database(run_scenario: Callable[[bool], tuple[object, object]]) -> None:
    """Run this script again under pg_virtualenv, where it calls run_case."""
    if "--has-database" in sys.argv:
        run_case(run_scenario)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    result = subprocess.run(["env", f"PGPORT={port}", "pg_virtualenv", "-t", sys.executable, *sys.argv, "--has-database"], stdout=subprocess.PIPE, text=True)
    result_lines = [line for line in result.stdout.splitlines() if line.startswith("expected:")]
    print("\n".join(result_lines) or result.stdout)
    sys.exit(result.returncode if result_lines else 2)
