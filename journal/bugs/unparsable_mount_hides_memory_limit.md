# One unrelated mount hid the cgroup's memory limit

**Found by** an independent model-run test of open leads.

**Symptom** After `mount -t tmpfs - /path`, a node with a limit of 512 MiB allowed its index cache 100 GiB.

**Cause** The library fails all of `mountinfo` for one line that it cannot parse or that exceeds 64 KiB, and that error was ignored.

**Fix** Each line is parsed by itself. The library exports no parser for a single line.

**Test** The mounts of the table in `internal/load/pressure/memory_test.go`.

**Cost** None.
