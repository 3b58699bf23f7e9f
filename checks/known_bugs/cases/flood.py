"""Overloads a cluster that is confined to a few cores."""
import asyncio
import collections
import contextlib
import itertools
import os
import random
import re
import time
from collections.abc import Iterator

from local_cluster import Cluster, start_cluster


@contextlib.contextmanager
def start_confined_cluster(*flags: str, core_count: int = 4) -> Iterator[Cluster]:
    """Start a cluster whose processes share core_count cores."""
    allowed_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, random.sample(sorted(allowed_cores), min(core_count, len(allowed_cores))))
    with start_cluster(*flags) as cluster:
        os.sched_setaffinity(0, allowed_cores)
        yield cluster


async def exchange_request(reader, writer, token, method, path, body):
    """Return (status, response body, whether the connection stays open)."""
    writer.write(f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
                 f"Content-Length: {len(body)}\r\n\r\n".encode() + body)
    header, content = (await reader.readuntil(b"\r\n\r\n")).lower(), b""
    if length := re.search(rb"content-length: (\d+)", header):
        content = await reader.readexactly(int(length[1]))
    else:
        while chunk := (await reader.readexactly(int(await reader.readline(), 16) + 2))[:-2]:
            content += chunk
    return int(header[9:12]), content, b"connection: close" not in header


async def run_clients(cluster, client_count, duration_seconds, build_request):
    """Send build_request(sequence_number) to the first router in closed loops that obey Retry-After. Return the status counts."""
    statuses, sequence_numbers, deadline = collections.Counter(), itertools.count(2), time.monotonic() + duration_seconds

    async def run_client():
        writer = None
        while time.monotonic() < deadline:
            try:
                if not writer:
                    reader, writer = await asyncio.open_connection(*cluster.routers[0].get_flag("--listen").rsplit(":", 1))
                status, _, is_open = await exchange_request(reader, writer, cluster.token, *build_request(next(sequence_numbers)))
            except (OSError, EOFError):
                status, is_open = 0, False
            statuses[status] += 1
            if writer and not is_open:
                writer = writer.close()
            if status != 200:
                await asyncio.sleep(1)
        if writer:
            writer.close()

    await asyncio.wait_for(asyncio.gather(*(run_client() for _ in range(client_count))), duration_seconds + 60)
    return dict(statuses)
