package fault

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"syscall"
	"time"
)

// PlanFileVariable is the environment variable that names a process's plan file. A process built
// with the tag "faults" loads that file before main starts and polls it afterwards.
const PlanFileVariable = "GENSWITCH_FAULT_FILE"

// AnyAddress is the key in Plan.Links that applies to every address without its own entry.
const AnyAddress = "*"

const (
	pollInterval      = 10 * time.Millisecond
	acknowledgeSuffix = ".loaded"
)

// Plan is the complete set of faults of one process. The zero Plan is a healthy process.
type Plan struct {
	// Bugs are the injected defects.
	Bugs []Bug `json:"bugs,omitempty"`

	// Links holds the faults of the connections that this process dials, by dialed address.
	// Traffic from A to B is Send of A's link to B plus Receive of B's link to A. Routers only
	// dial, so a router's own plan covers all of its traffic with nodes.
	Links map[string]Link `json:"links,omitempty"`

	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`

	// SyncDelay is added to each sync of a file or directory.
	SyncDelay time.Duration `json:"sync_delay,omitempty"`

	// SyncFailure, unless it is nil, makes syncs fail.
	SyncFailure *SyncFailure `json:"sync_failure,omitempty"`

	// DiskCapacityBytes, if positive, limits the total size of the files under DiskDirectory.
	// GetDiskUsage reports it, and a write that would exceed it fails with ENOSPC.
	DiskCapacityBytes int64  `json:"disk_capacity_bytes,omitempty"`
	DiskDirectory     string `json:"disk_directory,omitempty"`
	// CountsPreallocatedSpace adds the blocks of empty files to that size.
	CountsPreallocatedSpace bool `json:"counts_preallocated_space,omitempty"`

	// BufferUnsyncedWrites keeps file writes in process memory until the file is synced, so that
	// SIGKILL loses them as a power loss would. Directory operations are not deferred.
	BufferUnsyncedWrites bool `json:"buffer_unsynced_writes,omitempty"`
}

// FailedSyncOp is the operation that the error of a SyncFailure names.
const FailedSyncOp = "injected failure of sync"

// SyncFailure describes a writeback error. As on Linux, a later sync of the file succeeds without writing the data again.
type SyncFailure struct {
	// NameSuffix selects the files and directories by the name under which they were opened.
	NameSuffix string        `json:"name_suffix,omitempty"`
	Errno      syscall.Errno `json:"errno"`
	// DiscardsWrites loses the file's unsynced writes. It needs Plan.BufferUnsyncedWrites.
	DiscardsWrites bool `json:"discards_writes,omitempty"`
}

// Link holds the faults of a dialed connection, as seen from the process that dialed it.
type Link struct {
	Send    Direction `json:"send,omitzero"`
	Receive Direction `json:"receive,omitzero"`
}

// Direction holds the faults of one direction of a connection.
type Direction struct {
	// Blocked holds all bytes, and the end of the stream, without an error on either side. They
	// are delivered in order once it is cleared, as TCP retransmission does after a partition.
	Blocked bool `json:"blocked,omitempty"`
	// Delay is added latency. It does not serialize consecutive writes.
	Delay time.Duration `json:"delay,omitempty"`
}

// BlockedLink is a link that carries nothing in either direction.
var BlockedLink = Link{Send: Direction{Blocked: true}, Receive: Direction{Blocked: true}}

// planFile is the content of a plan file. ID differs for each write, even of an equal plan.
type planFile struct {
	ID   string `json:"id"`
	Plan Plan   `json:"plan"`
}

// WritePlan atomically replaces the plan file at path.
func WritePlan(path string, plan Plan) error {
	if plan.DiskCapacityBytes > 0 && plan.DiskDirectory == "" {
		return fmt.Errorf("fault plan has DiskCapacityBytes=%d but no DiskDirectory", plan.DiskCapacityBytes)
	}
	content, err := json.Marshal(planFile{ID: rand.Text(), Plan: plan})
	if err != nil {
		return fmt.Errorf("encode fault plan: %w", err)
	}
	return replaceFile(path, content)
}

// WaitUntilLoaded returns once a process has put the plan now at path into effect. A process that
// is stopped or paused never does, so ctx must have a deadline.
func WaitUntilLoaded(ctx context.Context, path string) error {
	file, err := readPlanFile(path)
	if err != nil {
		return err
	}
	for {
		if loadedID, err := os.ReadFile(path + acknowledgeSuffix); err == nil && string(loadedID) == file.ID {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("fault plan %s was not loaded: %w", path, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

func readPlanFile(path string) (planFile, error) {
	var file planFile
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	if err != nil {
		return file, fmt.Errorf("read fault plan %s: %w", path, err)
	}
	return file, nil
}

func replaceFile(path string, content []byte) error {
	temporaryPath := path + "." + rand.Text()
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
