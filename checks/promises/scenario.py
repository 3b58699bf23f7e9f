"""Runs a rebuild, cutovers and rollbacks under traffic and faults, and returns the record."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from cluster import Cluster, wait_until
from fanout_workload import FanoutWorkload
from faults import FAULT_NAMES, FaultInjector
from http_client import Json, Response
from reference_search import SECOND_SCHEME
from workload import Workload


@dataclass(frozen=True)
class Profile:
    cluster_flags: list[str]
    workload_type: type[Workload]
    # One for each step of Scenario.run_steps.
    fault_names: list[str]
    staged_orgs: list[str]
    # The partition counts that the fault split_org requests.
    split_counts: dict[str, int]


PROFILES = {
    "mixed": Profile(
        ["--nodes", "4", "--partitions", "5", "--split-org", "split-hot=3", "--split-org", "split-idle=2", "--split-documents", "150"],
        Workload, FAULT_NAMES, ["split-hot", "small-idle"], {"growing": 3, "split-hot": 5}),
    "fanout": Profile(
        ["--nodes", "4", "--split-org", "ranked-wide=16", "--split-org", "racing=6", "--split-org", "probed=4"],
        FanoutWorkload,
        ["stall_processes"] * 4 + ["kill_node", "kill_all", "pause_node", "pause_majority", "kill_router", "restart_node",
                                   "empty_disk", "old_disk", "old_disk_majority", "split_org", "drain_node", "throttle_nodes"],
        ["ranked-wide", "racing"], {"ranked-wide": 18, "ranked-deep": 4, "racing": 8, "probed": 5})}


class Scenario:
    def __init__(self, cluster: Cluster, profile: Profile, seed: int) -> None:
        self.cluster = cluster
        self.profile = profile
        self.generator = random.Random(f"scenario {seed}")
        self.workload = profile.workload_type(cluster.clients, seed)
        self.injector = FaultInjector(cluster, profile.split_counts, seed)

    def send_until_done(self, path: str, body: Json | None = None, final: tuple[int, ...] = (200,)) -> Response:
        """Repeats a POST until its status is in final, and returns the last response with the first start."""
        start = time.monotonic()
        while True:
            response = self.generator.choice(self.cluster.clients).send_request("POST", path, body)
            self.workload.record_response("admin", {"path": path}, response)
            if response.status in final:
                response.start = start
                return response
            if response.end - start > 120:
                raise TimeoutError(f"POST {path}: status={response.status}, body={response.body} after 120 s")
            time.sleep(0.3)

    def switch_route(self, path: str, body: Json, target: str) -> None:
        request = {"path": path, "target": target, "orgs": body.get("orgs")}
        start = time.monotonic()
        try:
            self.workload.record_response("switch", request, self.send_until_done(path, body))
        except TimeoutError:
            self.workload.record_response("switch", request, Response(503, {}, start, time.monotonic()))
            raise

    def create_paused_generation(self) -> None:
        self.send_until_done("/v1/generations", {"name": "g2", "scheme": SECOND_SCHEME, "paused": True}, (200, 201))
        self.probe_gate()

    def probe_gate(self) -> None:
        """Attempts a cutover to the paused generation."""
        self.workload.record_response("gate", {}, self.send_until_done("/v1/generations/g2/cutover", {}, (200, 202, 409)))

    def resume_generation(self) -> None:
        self.send_until_done("/v1/generations/g2/resume")
        wait_until("state=ready", lambda: self.cluster.clients[0].send_request(
            "GET", "/v1/generations/g2").body.get("state") == "ready", 120)

    def pause_generation(self) -> None:
        self.send_until_done("/v1/generations/g2/pause")
        self.probe_gate()

    def stage_rollout(self) -> None:
        self.switch_route("/v1/generations/g2/cutover", {"orgs": self.profile.staged_orgs}, "g2")

    def cut_over(self) -> None:
        self.switch_route("/v1/generations/g2/cutover", {}, "g2")

    def roll_back(self) -> None:
        self.switch_route("/v1/rollback", {"from": "g2"}, "g1")

    def run_fault(self, name: str) -> None:
        start = time.monotonic()
        try:
            self.injector.inject_fault(name)
            self.cluster.wait_until_healthy()
        finally:
            exited = [process.log_path.stem for process in self.cluster.nodes + self.cluster.routers
                      if process.has_exited()]
            self.workload.record_response("fault", {"name": name},
                                          Response(200, {"exited": exited}, start, time.monotonic()))

    def run_steps(self) -> None:
        steps = [self.create_paused_generation, self.resume_generation, self.pause_generation, self.resume_generation,
                 self.stage_rollout, self.cut_over]
        steps += [self.roll_back, self.cut_over, self.roll_back, self.stage_rollout] * 2 + [self.roll_back, self.cut_over]
        time.sleep(3)
        with ThreadPoolExecutor(1) as executor:
            for step, name in zip(steps, self.generator.sample(self.profile.fault_names, len(steps)), strict=True):
                print(f"  {step.__name__} during {name}", flush=True)
                fault = executor.submit(self.run_fault, name)
                time.sleep(self.generator.uniform(0, 1.5))
                step()
                fault.result()
                time.sleep(1)
        time.sleep(3)
        self.roll_back()
        time.sleep(3)

    def record_events(self) -> list[Json]:
        self.workload.load_documents()
        for thread in self.workload.threads:
            thread.start()
        try:
            try:
                self.run_steps()
            finally:
                self.workload.stop_event.set()
                for thread in self.workload.threads:
                    thread.join()
            self.workload.read_final_state(self.generator)
        except TimeoutError as error:
            now = time.monotonic()
            detail = f"{error}\n{self.cluster.run_command('cluster').stdout}"
            self.workload.record_response("abort", {}, Response(0, {"detail": detail}, now, now))
        if self.workload.errors:
            now = time.monotonic()
            self.workload.record_response("abort", {}, Response(0, {"detail": self.workload.errors}, now, now))
        return self.workload.events
