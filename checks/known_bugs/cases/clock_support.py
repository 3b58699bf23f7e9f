"""Runs a process with another wall clock. Go reads the clock without libc, so libfaketime acts on QEMU, which emulates the program."""
import glob
import platform
import signal

from local_cluster import Process


def restart_with_clock(process: Process, faketime_value: str | None) -> None:
    """faketime_value is an offset such as "+2h", a UTC time at which the clock stands still, or None for the machine's clock."""
    process.stop_process(signal.SIGTERM)
    argv = process.argv
    if faketime_value:
        [library_path] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        # Without this timer slack and the MALLOC_ variables, a node would execute itself again, outside QEMU.
        process.argv = ["sh", "-c", 'echo 1000000 > /proc/self/timerslack_ns && exec env "$@"', "sh", "MALLOC_ARENA_MAX=2", "MALLOC_MMAP_THRESHOLD_=131072",
                        f"LD_PRELOAD={library_path}", f"FAKETIME={faketime_value}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1", "TZ=UTC",
                        f"qemu-{platform.machine()}", *argv]
    process.start_process()
    process.argv = argv
