"""Runs a rebuild, cutovers and rollbacks under traffic and faults, and returns the record."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, wait_until
from faults import FAULT_NAMES, FaultInjector
from http_client import Json, Response
from reference_search import SECOND_SCHEME
from workload import ORGS, USERS, WORDS, Workload

CLUSTER_FLAGS = ["--nodes", "4", "--partitions", "5", "--split-org", "split-hot=3", "--split-org", "split-idle=2",
                 "--split-documents", "150"]


class Scenario:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.generator = random.Random(f"scenario {seed}")
        self.workload = Workload(cluster.clients, seed)
        self.injector = FaultInjector(cluster, seed)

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
        self.switch_route("/v1/generations/g2/cutover", {"orgs": ["split-hot", "small-idle"]}, "g2")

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
            for step, name in zip(steps, self.generator.sample(FAULT_NAMES, len(FAULT_NAMES)), strict=True):
                print(f"  {step.__name__} during {name}", flush=True)
                fault = executor.submit(self.run_fault, name)
                time.sleep(self.generator.uniform(0, 1.5))
                step()
                fault.result()
                time.sleep(1)
        time.sleep(3)
        self.roll_back()
        time.sleep(3)

    def read_final_state(self) -> None:
        """Reads every document, both generations of every organization, and the whole feed from its start."""
        for org, generation, user in itertools.product(ORGS, ("g1", "g2"), USERS):
            request = {"query": " ".join(WORDS), "operator": "or", "user": user, "limit": 1000, "generation": generation}
            wait_until(f"fresh answer for org={org}", lambda: self.workload.send_search(
                self.generator, org, request).body.get("stale") is False)
        for org, document_id in sorted(self.workload.list_written_documents()):
            wait_until(f"GET of id={document_id}", lambda: self.workload.read_document(
                self.generator.choice(self.cluster.clients), org, document_id, None).status in (200, 404))
        self.workload.feed_position = ""
        wait_until("caught_up", lambda: self.workload.read_feed_page(self.generator))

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
            self.read_final_state()
        except TimeoutError as error:
            now = time.monotonic()
            detail = f"{error}\n{self.cluster.run_command('cluster').stdout}"
            self.workload.record_response("abort", {}, Response(0, {"detail": detail}, now, now))
        if self.workload.errors:
            now = time.monotonic()
            self.workload.record_response("abort", {}, Response(0, {"detail": self.workload.errors}, now, now))
        return self.workload.events
