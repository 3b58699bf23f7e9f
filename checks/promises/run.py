#!/usr/bin/env python3
"""Checks a genswitch release binary against its documented promises, from outside."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path

import conformance_combinations
import conformance_failures
import conformance_generations
import conformance_search
import conformance_writes
from cluster import Cluster
from conformance import Session
from doctored_records import check_doctored_records
from http_client import Json
from page_checker import PageChecker
from scenario import PROFILES, Scenario
from verdict import Verdict


def check_record(events: list[Json]) -> bool:
    """Prints the verdict on events, and returns whether it passed."""
    print("  responses:", dict(sorted(Counter(f"{event['kind']} {event['status']}" for event in events).items())))
    print("  stale answers:", sum(bool(event["response"].get("stale")) for event in events))
    verdict = PageChecker(events).check_events()
    verdict.print_report()
    return not verdict.has_failed()


def run_seed(binary: Path, work_directory: Path, profile_name: str, seed: int) -> bool:
    print(f"Faults, profile {profile_name}, seed {seed}", flush=True)
    profile, name = PROFILES[profile_name], f"{profile_name}{seed}"
    with Cluster(binary, work_directory / name, profile.cluster_flags) as cluster:
        events = Scenario(cluster, profile, seed).record_events()
    (work_directory / f"{name}.ndjson").write_text("".join(json.dumps(event) + "\n" for event in events))
    return check_record(events)


def run_conformance(binary: Path, work_directory: Path) -> bool:
    print("Conformance", flush=True)
    verdict = Verdict()
    for name, flags, checks in [
            ("api", ["--partitions", "4", "--split-org", "split=2", "--split-org", "split-paged=2"],
             conformance_writes.CHECKS + conformance_search.CHECKS + conformance_generations.CHECKS),
            ("failures", conformance_failures.CLUSTER_FLAGS, conformance_failures.CHECKS),
            ("combinations", conformance_combinations.CLUSTER_FLAGS, conformance_combinations.CHECKS)]:
        with Cluster(binary, work_directory / name, flags) as cluster:
            session = Session(cluster, verdict)
            for run_check in checks:
                session.section = run_check.__name__.removeprefix("check_").replace("_", " ")
                try:
                    run_check(session)
                except (LookupError, TimeoutError):
                    verdict.add_check(session.section, False, traceback.format_exc())
    verdict.print_report(example_count=20)
    return not verdict.has_failed()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, help="release binary (default: build this source tree)")
    parser.add_argument("--seeds", type=int, nargs="*", default=[1], help="one fault run of each profile for each (default: 1)")
    parser.add_argument("--profiles", nargs="+", choices=PROFILES, default=list(PROFILES), help="default: all")
    parser.add_argument("--no-conformance", action="store_true", help="skip the API conformance check")
    parser.add_argument("--record", type=Path, help="only check this record of an earlier run")
    parser.add_argument("--keep", action="store_true", help="keep the work directory of a passing run")
    arguments = parser.parse_args()
    if arguments.record:
        return 0 if check_record([json.loads(line) for line in arguments.record.read_text().splitlines()]) else 1

    work_directory = Path(tempfile.mkdtemp(prefix="genswitch-promises-"))
    binary = (arguments.binary or work_directory / "genswitch").resolve()
    if not arguments.binary:
        subprocess.run(["go", "build", "-o", binary, "./cmd/genswitch"], cwd=Path(__file__).resolve().parents[2], check=True)
    print("Doctored records")
    verdict = check_doctored_records()
    verdict.print_report()
    results = [not verdict.has_failed(), arguments.no_conformance or run_conformance(binary, work_directory)]
    results += [run_seed(binary, work_directory, name, seed) for seed in arguments.seeds for name in arguments.profiles]
    if all(results) and not arguments.keep:
        shutil.rmtree(work_directory)
    else:
        print(f"Records and logs are in {work_directory}")
    print("PASS" if all(results) else "FAIL")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
