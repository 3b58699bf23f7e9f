// Command overlay writes the patched files of Go's standard library that package simulator needs, and prints the
// value for the flag -overlay of `go test`.
package main

import (
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

var (
	//go:embed testdata/scheduler.go
	schedulerSource string
	//go:embed testdata/hash.go
	hashSource string
)

// patch replaces every occurrence of old in a file of GOROOT/src.
type patch struct{ path, old, new string }

func insertAfter(path, anchor, code string) patch {
	return patch{path, anchor, anchor + "\n" + code + "\n"}
}

func insertBefore(path, anchor, code string) patch { return patch{path, anchor, code + "\n" + anchor} }

func replaceHasher(name string) patch {
	return patch{"internal/runtime/maps/" + name, "typ.Hasher(", "hashKey(typ, "}
}

func keepYield(name string) patch {
	return patch{"runtime/" + name, "\tGosched()", "\tmcall(gosched_m)"}
}

func drawFromSeed(path string) patch {
	return patch{path, "runtime_rand runtime.rand", "runtime_rand runtime.drawRandom"}
}

var patches = []patch{
	// Goroutines and timers belong to a process, whose queue replaces the scheduler's.
	insertAfter("runtime/runtime2.go", "bubble  *synctestBubble", "process *SimulatedProcess\nnextInProcess guintptr\nheldLockCount int"),
	insertAfter("runtime/proc.go", "newg.bubble = callergp.bubble", "newg.process = callergp.process"),
	insertAfter("runtime/proc.go", "\tgp.bubble = nil", "gp.process, gp.heldLockCount = nil, 0"),
	insertAfter("runtime/proc.go", "func ready(gp *g, traceskip int, next bool) {", "if deferToProcess(gp) { return }"),
	insertBefore("runtime/proc.go", "newg := newproc1(fn, gp, pc, false, waitReasonZero)", "if gp.isSimulated() { startSimulatedGoroutine(fn, gp, pc); return }"),
	// The runtime's own calls of Gosched depend on real time, so they end no step.
	keepYield("proc.go"), keepYield("mgc.go"), keepYield("mgcmark.go"),
	insertAfter("runtime/proc.go", "func Gosched() {", "if getg().isSimulated() { yieldStep(); return }"),
	insertAfter("runtime/synctest.go", "gp.m.curg = curg", "runNextStep(bubble.now)"),
	{"runtime/synctest.go", "next := bubble.timers.wakeTime()\n\t\tif next == 0 {", "next := findNextEventTime(bubble.now, bubble.timers.wakeTime())\nif next == 0 {"},
	insertBefore("runtime/time.go", "isFake bool ", "process *SimulatedProcess"),
	insertAfter("runtime/time.go", "t := new(timeTimer)", "t.process = getg().process"),
	insertAfter("runtime/time.go", "delay := now - t.when", "if t.process != nil && t.process.isKilled { t.period = 0 }"),
	insertBefore("runtime/time.go", "bubble.changegstatus(gp, _Gdead, _Grunning)", "gp.process = t.process"),
	// A wait for a mutex, or for a channel from outside the bubble, also ends a step.
	insertAfter("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncWaitGroupWait: true,\n"+
			"waitReasonChanReceive: true, waitReasonChanSend: true, waitReasonSelect: true,"),
	// A goroutine can be preempted before it takes a lock. That of a logger is exempt, so that a log line changes no order.
	insertAfter("sync/mutex.go", "import (", `"runtime"`),
	insertAfter("sync/mutex.go", "func (m *Mutex) Lock() {", "runtime.PreemptBeforeLock()\nm.LockWithoutPreemption()\n}\nfunc (m *Mutex) LockWithoutPreemption() {\nruntime.CountLocks(1)"),
	{"sync/mutex.go", "return m.mu.TryLock()", "isLocked := m.mu.TryLock()\nif isLocked { runtime.CountLocks(1) }\nreturn isLocked"},
	insertAfter("sync/mutex.go", "func (m *Mutex) Unlock() {", "runtime.CountLocks(-1)"),
	insertAfter("sync/rwmutex.go", "import (", `"runtime"`),
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "runtime.PreemptBeforeLock()\nruntime.CountLocks(1)"),
	insertAfter("sync/rwmutex.go", "if rw.readerCount.CompareAndSwap(c, c+1) {", "runtime.CountLocks(1)"),
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RUnlock() {", "runtime.CountLocks(-1)"),
	{"log/slog/handler.go", "h.mu.Lock()", "h.mu.LockWithoutPreemption()"},
	// A cleanup runs outside the simulation, at any time. A step waits for one that holds its mutex, such as that of unix.Mmap.
	insertAfter("runtime/sema.go", "func internal_sync_runtime_SemacquireMutex(addr *uint32, lifo bool, skipframes int) {",
		"for getg().isSimulated() && gcCleanups.running.Load() > 0 { mcall(gosched_m) }"),
	insertAfter("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if gp := getg(); gp.bubble != nil { return gp.bubble.now }"),

	// Random numbers come from the seed. Goroutine 1 initializes packages, some of which draw the seeds of hashes.
	insertBefore("runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:])"),
	// Each new map calls rand, and a cache with weak pointers creates maps after a collection. So only other callers advance the state.
	insertAfter("runtime/rand.go", "func rand() uint64 {", "if usesSimulatedRandom() { return mixRandomState() }"),
	drawFromSeed("math/rand/rand.go"), drawFromSeed("math/rand/v2/rand.go"), drawFromSeed("os/tempfile.go"),
	{"runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = bootstrapRand()"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "uint32(drawRandom() % uint64(norder+1))"},
	// A timer draws its order among equal times once. When it enters the heap depends on the addresses of a select's channels.
	{"runtime/time.go", "t.rand = cheaprand()", ""},
	insertAfter("runtime/time.go", "t.isFake = true", "t.rand = uint32(drawSimulatedRandom())"),
	// A new object can draw random numbers, so a collection must not empty pools.
	insertAfter("sync/pool.go", "func poolCleanup() {", "if true { return }"),
	replaceHasher("map.go"), replaceHasher("runtime.go"), replaceHasher("runtime_fast64.go"), replaceHasher("table.go"),
	{"internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"},
	insertAfter("internal/runtime/maps/table.go", "func (t *table) split(typ *abi.MapType, m *Map) {",
		`if containsAddress(typ.Key) { fatal("a map whose keys have addresses has outgrown one table") }`),

	// The real machine is hidden.
	insertAfter("runtime/debug.go", "func GOMAXPROCS(n int) int {", `if simulation.coreCount > 0 { return simulation.coreCount }
		// A semaphore in a package variable is shared by all processes, and a killed one keeps its slots.
		if gogetenv("GENSWITCH_SIMULATION") != "" { return 64 }`),
	insertAfter("runtime/metrics/sample.go", "runtime_readMetrics(unsafe.Pointer(&m[0]), len(m), cap(m))", "for i := range m { m[i].Value.scalar = 0 }"),
	insertAfter("os/file_unix.go", "func openFileNolog(name string, flag int, perm FileMode) (*File, error) {",
		`if (stringslite.HasPrefix(name, "/proc/") && !stringslite.HasPrefix(name, "/proc/self/cwd") || stringslite.HasPrefix(name, "/sys/")) && runtime.GetSimulatedProcess() != nil {
			return nil, &PathError{Op: "open", Path: name, Err: syscall.ENOENT}
		}`),
	insertAfter("os/proc.go", "func Exit(code int) {", "if p := runtime.GetSimulatedProcess(); p != nil && p.OnExit != nil { p.OnExit(code); select {} }"),
	insertAfter("os/file_unix.go", `"internal/poll"`, `"internal/stringslite"`),
	insertAfter("syscall/syscall_linux.go", "func RawSyscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {", `switch trap {
		case SYS_FSYNC, SYS_FDATASYNC, SYS_SYNC_FILE_RANGE, SYS_FALLOCATE, SYS_GETRUSAGE: return 0, 0, 0
		case SYS_SOCKET: return ^uintptr(0), 0, EACCES
		}`),
	insertAfter("net/dial.go", "func (d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error) {",
		"if SimulatedDial != nil { return SimulatedDial(ctx, address) }"),
	insertAfter("net/dial.go", "func (lc *ListenConfig) Listen(ctx context.Context, network, address string) (Listener, error) {",
		"if SimulatedListen != nil { return SimulatedListen(address) }"),
}

// patchSources returns the content of each changed or added file by its path in sourceRoot.
func patchSources(sourceRoot string) (map[string]string, error) {
	sources := map[string]string{
		"runtime/simulation.go":               schedulerSource,
		"internal/runtime/maps/simulation.go": hashSource,
		"net/simulation.go": `package net
			import "context"
			var SimulatedDial func(context.Context, string) (Conn, error)
			var SimulatedListen func(string) (Listener, error)`,
	}
	for _, p := range patches {
		if sources[p.path] == "" {
			content, err := os.ReadFile(filepath.Join(sourceRoot, p.path))
			if err != nil {
				return nil, err
			}
			sources[p.path] = string(content)
		}
		if !strings.Contains(sources[p.path], p.old) {
			return nil, fmt.Errorf("%s in %s lacks %q: the patches are for Go 1.26", p.path, sourceRoot, p.old)
		}
		sources[p.path] = strings.ReplaceAll(sources[p.path], p.old, p.new)
	}
	return sources, nil
}

// writeFile names a file in directory by its content, so that concurrent runs share it.
func writeFile(directory string, content []byte) (path string, err error) {
	path = filepath.Join(directory, fmt.Sprintf("%x", sha256.Sum256(content)))
	temporary, err := os.CreateTemp(directory, "")
	if err != nil {
		return "", err
	}
	_, err = temporary.Write(content)
	if err = errors.Join(err, temporary.Close()); err != nil {
		return "", err
	}
	return path, os.Rename(temporary.Name(), path)
}

func writeOverlay() (path string, err error) {
	root, rootErr := exec.Command("go", "env", "GOROOT").Output()
	cacheDirectory, cacheErr := os.UserCacheDir()
	if err := errors.Join(rootErr, cacheErr); err != nil {
		return "", err
	}
	sourceRoot, directory := filepath.Join(strings.TrimSpace(string(root)), "src"), filepath.Join(cacheDirectory, "genswitch", "simulator-overlay")
	sources, err := patchSources(sourceRoot)
	if err = errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for name, source := range sources {
		if replacements[filepath.Join(sourceRoot, name)], err = writeFile(directory, []byte(source)); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	return writeFile(directory, encoded)
}

func main() {
	path, err := writeOverlay()
	if err != nil {
		log.Fatal(err)
	}
	if _, err := fmt.Fprintln(os.Stdout, path); err != nil {
		log.Fatal(err)
	}
}
