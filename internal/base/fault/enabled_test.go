//go:build faults

package fault

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func setTestPlan(t *testing.T, plan Plan) {
	setPlan(planFile{Plan: plan})
	t.Cleanup(func() { setPlan(planFile{}) })
}

func connectPair(t *testing.T) (dialer, acceptor net.Conn, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address = listener.Addr().String()
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	acceptor, err = listener.Accept()
	require.NoError(t, err)
	dialer = WrapConnection(address, socket)
	t.Cleanup(func() { _ = errors.Join(dialer.Close(), acceptor.Close(), listener.Close()) })
	return dialer, acceptor, address
}

func sendText(t *testing.T, writer io.Writer, text string) {
	t.Helper()
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
}

func requireReceived(t *testing.T, connection net.Conn, expected string) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
		t.Fatalf("received %q with error %v, expected %q", actual, err, expected)
	}
}

func requireReadTimeout(t *testing.T, connection net.Conn) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if byteCount, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes with error %v, expected a timeout", byteCount, err)
	}
}

func TestBlockedDirectionHoldsBytesAndCloseUntilHealed(t *testing.T) {
	for _, blockSend := range []bool{true, false} {
		sender, receiver, address := connectPair(t)
		link := Link{Send: Direction{Blocked: true}}
		if !blockSend {
			sender, receiver, link = receiver, sender, Link{Receive: link.Send}
		}
		setTestPlan(t, Plan{Links: map[string]Link{address: link}})
		sendText(t, sender, "first ")
		sendText(t, sender, "second")
		sendText(t, receiver, "opposite")
		requireReceived(t, sender, "opposite")
		require.NoError(t, sender.Close())
		requireReadTimeout(t, receiver)
		setTestPlan(t, Plan{})
		requireReceived(t, receiver, "first second")
		if _, err := receiver.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("blockSend=%t: error is %v, expected EOF", blockSend, err)
		}
	}
}

func TestOwnLinkOverridesAnyAddress(t *testing.T) {
	const delay = 50 * time.Millisecond
	blockedDialer, blockedAcceptor, _ := connectPair(t)
	dialer, acceptor, address := connectPair(t)
	setTestPlan(t, Plan{Links: map[string]Link{AnyAddress: BlockedLink, address: {Send: Direction{Delay: delay}}}})
	start := time.Now()
	sendText(t, blockedDialer, "held")
	sendText(t, dialer, "delayed")
	requireReceived(t, acceptor, "delayed")
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("bytes arrived after %s, expected at least %s", elapsed, delay)
	}
	requireReadTimeout(t, blockedAcceptor)
}

func createFile(t *testing.T, path string) vfs.File {
	file, err := WrapFilesystem(vfs.Default).Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestBufferedWritesAreReadableButReachTheDiskOnlyOnSync(t *testing.T) {
	setTestPlan(t, Plan{BufferUnsyncedWrites: true})
	filesystem, path := WrapFilesystem(vfs.Default), filepath.Join(t.TempDir(), "file")
	file := createFile(t, path)
	random := rand.New(rand.NewPCG(1, 1))
	var expected, expectedOnDisk []byte
	for step := range 200 {
		offset, data := random.IntN(len(expected)+10), bytes.Repeat([]byte{byte(step)}, 1+random.IntN(100))
		_, err := file.WriteAt(data, int64(offset))
		require.NoError(t, err)
		expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
		copy(expected[offset:], data)
		if random.IntN(10) == 0 {
			require.NoError(t, file.SyncData())
			expectedOnDisk = bytes.Clone(expected)
		}
		reader, err := filesystem.Open(path)
		require.NoError(t, err)
		actual, readErr := io.ReadAll(reader)
		info, statErr := filesystem.Stat(path)
		onDisk, diskErr := os.ReadFile(path)
		require.NoError(t, errors.Join(readErr, statErr, diskErr, reader.Close()))
		if !bytes.Equal(actual, expected) || info.Size() != int64(len(expected)) || !bytes.Equal(onDisk, expectedOnDisk) {
			t.Fatalf("step %d: content, size or disk content differs from the model", step)
		}
	}
}

func TestEarlierBufferedWritesPrecedeAnUnbufferedWrite(t *testing.T) {
	setTestPlan(t, Plan{BufferUnsyncedWrites: true})
	path := filepath.Join(t.TempDir(), "file")
	file := createFile(t, path)
	sendText(t, file, "buffered ")
	setTestPlan(t, Plan{})
	sendText(t, file, "direct")
	if content, err := os.ReadFile(path); err != nil || string(content) != "buffered direct" {
		t.Errorf("content is %q with error %v", content, err)
	}
}

func TestDiskCapacityLimitsGrowth(t *testing.T) {
	for _, buffered := range []bool{false, true} {
		directory := t.TempDir()
		setTestPlan(t, Plan{DiskCapacityBytes: 10, DiskDirectory: directory, BufferUnsyncedWrites: buffered})
		first, second := createFile(t, filepath.Join(directory, "first")), createFile(t, filepath.Join(directory, "second"))
		sendText(t, first, "12345678")
		usage, err := WrapFilesystem(vfs.Default).GetDiskUsage(directory)
		if expected := (vfs.DiskUsage{TotalBytes: 10, UsedBytes: 8, AvailBytes: 2}); err != nil || usage != expected {
			t.Errorf("usage is %+v with error %v, expected %+v", usage, err, expected)
		}
		if _, err := second.Write([]byte("123")); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error is %v, expected ENOSPC", err)
		}
		_, err = first.WriteAt([]byte("overwrite"), 0)
		require.NoError(t, err)
		require.NoError(t, os.Remove(filepath.Join(directory, "first")))
		sendText(t, second, "1234567890")
	}
}

func TestSyncIsDelayed(t *testing.T) {
	const delay = 50 * time.Millisecond
	setTestPlan(t, Plan{SyncDelay: delay})
	file := createFile(t, filepath.Join(t.TempDir(), "file"))
	start := time.Now()
	require.NoError(t, file.Sync())
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("sync took %s, expected at least %s", elapsed, delay)
	}
}

func TestWritesOfFailedSyncAreNotWrittenByTheNext(t *testing.T) {
	directory := t.TempDir()
	failing, other := createFile(t, filepath.Join(directory, "1.wal")), createFile(t, filepath.Join(directory, "1.sst"))
	setTestPlan(t, Plan{BufferUnsyncedWrites: true, SyncFailure: &SyncFailure{NameSuffix: ".wal", Errno: syscall.EIO, DiscardsWrites: true}})
	sendText(t, failing, "lost")
	if err := failing.SyncData(); !errors.Is(err, syscall.EIO) {
		t.Errorf("SyncData returned %v, expected EIO", err)
	}
	require.NoError(t, other.Sync())
	setTestPlan(t, Plan{})
	sendText(t, failing, "kept")
	require.NoError(t, failing.Sync())
	content, err := os.ReadFile(filepath.Join(directory, "1.wal"))
	if expected := "\x00\x00\x00\x00kept"; err != nil || string(content) != expected {
		t.Errorf("the file holds %q with error %v, expected %q", content, err, expected)
	}
}
