package generation

import (
	"context"
	"errors"
	"io"
	"strconv"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

// remoteDirectoryName holds the files that this node is building for other nodes. None outlasts the process.
const remoteDirectoryName = "remote"

func (x *Indexer) newRemoteBuilder() *build.RemoteBuilder {
	return &build.RemoteBuilder{Context: x.context, Capacity: x.units, Logger: x.Logger, BuildFile: x.buildRemoteFile, GetWorkerLimit: func() int {
		if x.isDiskFull.Load() || x.isMemoryExhausted.Load() {
			return 0
		}
		return x.Pressure.GetIdleWorkerLimit()
	}}
}

// ReserveWorker is build.RemoteBuilder.ReserveWorker.
func (x *Indexer) ReserveWorker(request *pb.ReserveWorkerRequest, download build.DownloadFunc) bool {
	return x.remote.ReserveWorker(request, download)
}

// SendRemoteUnit is build.RemoteBuilder.SendUnit.
func (x *Indexer) SendRemoteUnit(ctx context.Context, request *pb.CopySegmentsRequest, response io.Writer) (isReserved bool, err error) {
	return x.remote.SendUnit(ctx, request, response, x.Pressure.PaceSends(ctx, response))
}

func (x *Indexer) getRemoteDirectory() string { return x.FS.PathJoin(x.Directory, remoteDirectoryName) }

// buildRemoteFile neither syncs the file nor loads it into the cache.
func (x *Indexer) buildRemoteFile(ctx context.Context, scheme []byte, unitBytes int64, texts builder.TextSource, use func(build.File)) (err error) {
	path := x.FS.PathJoin(x.getRemoteDirectory(), strconv.FormatUint(x.remoteFileCount.Add(1), 10))
	if !fault.IsInjected(fault.KeepRemoteFiles) {
		defer func() { err = errors.Join(err, x.FS.RemoveAll(path)) }()
	}
	if fault.IsInjected(fault.IgnoreRemoteScheme) {
		scheme = []byte(analysis.Presets[0].SchemeJSON)
	}
	err = x.writeIfAllowed(int(build.UnitSpaceFactor*unitBytes), diskspace.Usage.AllowsEdits, func() (err error) {
		if err := x.FS.MkdirAll(x.getRemoteDirectory(), 0o700); err != nil {
			return err
		}
		x.scheduler.registerScan(unitBytes)
		defer x.scheduler.unregisterScan()
		jobErr := x.scheduler.runJob(ctx, job{class: unitClass, run: func() {
			err = x.runWorker(builder.IdlePriority, string(scheme), func(worker *builder.Worker) error { return worker.BuildStreamedFile(ctx, scheme, path, texts) })
		}})
		return errors.Join(jobErr, err)
	})
	if err != nil {
		return err
	}
	file, entries, err := segment.OpenFile(x.cache, path)
	if err != nil {
		return err
	}
	use(&storedFile{file, path, entries})
	return file.Release()
}
