"""A token is revoked while a router and all its clocks are stopped, as by a hypervisor. The resumed router must refuse it.

The router's binary is unchanged: the script replaces clock_gettime in that process's vDSO, which requires x86-64.
With --control, the clocks keep running.
"""
import ctypes
import math
import os
import platform
import signal
import struct
import time

from local_cluster import run_case, start_cluster


def find_vdso_address(pid: int) -> int:
    with open(f"/proc/{pid}/maps") as maps_file:
        return next(int(line.split("-")[0], 16) for line in maps_file if "[vdso]" in line)


def set_clocks_back(pid: int, seconds: int) -> None:
    """Subtract seconds from every clock of the stopped child process pid."""
    assert platform.machine() == "x86_64"
    own_address = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    # mov eax, SYS_clock_gettime; syscall; sub qword [rsi], seconds; ret
    code = bytes.fromhex("b8e4000000 0f05 48832e") + struct.pack("b", seconds) + bytes.fromhex("c3")
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory_file:
        memory_file.seek(find_vdso_address(pid) + own_address - find_vdso_address(os.getpid()))
        memory_file.write(code)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "2", "--partitions", "1") as cluster:
        router = cluster.routers[1]
        router.stop_process(signal.SIGTERM)
        router.start_process()
        cluster.put_document("t1", 1, "ticket")
        created = cluster.require_success("POST", "/v1/tokens", {"name": "leaked", "role": "search"})
        cluster.require_success("GET", "/v1/orgs/acme/documents/t1?user=ann", router_index=1, token=created["token"])
        stop_time = time.monotonic()
        router.send_signal(signal.SIGSTOP)
        os.waitpid(router.child.pid, os.WUNTRACED)
        cluster.require_success("DELETE", f"/v1/tokens/{created['id']}")
        if not is_control:
            set_clocks_back(router.child.pid, math.floor(time.monotonic() - stop_time))
        router.send_signal(signal.SIGCONT)
        return (401, "unauthenticated"), cluster.summarize_search(router_index=1, token=created["token"])


if __name__ == "__main__":
    run_case(run_scenario)
