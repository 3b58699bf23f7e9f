"""A local genswitch cluster, and the requests that the relevance benchmarks share."""

import contextlib
import http.client
import json
import pathlib
import random
import re
import subprocess
import tempfile
import time
import urllib.parse
from collections.abc import Iterable, Iterator
from typing import Any

Json = dict[str, Any]
READER_ACL = {"version": 1, "allow": ["everyone"]}


class Connection:
    """One keep-alive HTTP connection."""

    def __init__(self, url: str, token: str = "") -> None:
        self.connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)
        self.headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})

    def send_request(self, method: str, path: str, lines: Iterable[Json]) -> Json:
        self.connection.request(method, path, "".join(json.dumps(line) + "\n" for line in lines).encode(), self.headers)
        response = self.connection.getresponse()
        body: Json = json.load(response)
        if response.status >= 300:
            raise RuntimeError(f"{method} {path} returned {response.status}: {body}")
        return body


class Cluster(Connection):
    """One node and one router."""

    def __init__(self, binary: str, description: Json) -> None:
        self.binary, self.description = binary, description
        super().__init__(description["routers"][0]["url"], description["token"])

    def run_command(self, *arguments: str, lines: Iterable[Json] = ()) -> None:
        environment = {"GENSWITCH_URL": self.description["routers"][0]["url"], "GENSWITCH_TOKEN": self.description["token"]}
        text = "".join(json.dumps(line) + "\n" for line in lines)
        result = subprocess.run([self.binary, *arguments], input=text, text=True, env=environment, capture_output=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"genswitch {arguments[0]} exited with {result.returncode}: {result.stderr[-2000:]}")
        self.connection.close()

    def run_search(self, org: str, request: Json) -> Json:
        while True:
            response = self.send_request("POST", f"/v1/orgs/{org}/search", [{"user": "reader"} | request])
            if not response["stale"]:
                return response


@contextlib.contextmanager
def start_cluster(binary: str, *flags: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        description_path = pathlib.Path(directory, "cluster.json")
        command = [binary, "up", "--data-dir", directory, "--nodes", "1", "--routers", "1", "--base-port", "0", *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                while not description_path.exists() and process.poll() is None:
                    time.sleep(0.1)
                yield Cluster(binary, json.loads(description_path.read_text()))
            finally:
                process.terminate()


def add_typo(query: str, generator: random.Random) -> str:
    """Returns query with one deletion, insertion, substitution or transposition in a word of 4 or more letters, if it has one."""
    words = list(re.finditer(r"\b[A-Za-zÀ-ÿ][a-zß-ÿ]{3,}\b", query))
    while words:
        word = generator.choice(words)
        index, letter = generator.randrange(*word.span()), generator.choice("abcdefghijklmnopqrstuvwxyz")
        rest = query[index : word.end()]
        edited = generator.choice([rest[1:], letter + rest, letter + rest[1:], rest[1:2] + rest[0] + rest[2:]])
        if edited.lower() != rest.lower():
            return query[:index] + edited.lower() + query[word.end() :]
    return query
