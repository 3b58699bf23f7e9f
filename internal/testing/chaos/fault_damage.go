package chaos

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/client"
)

type fileEntry struct {
	path string
	size int64
}

// listFiles returns the nonempty files under directory whose names end with suffix. It skips files
// that are removed meanwhile.
func listFiles(directory, suffix string) (files []fileEntry) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasSuffix(path, suffix) {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				files = append(files, fileEntry{path, info.Size()})
			}
		}
		return nil
	})
	return files
}

// damageFile flips a bit, zeroes a block, or cuts off the end.
func (j *injection) damageFile(path string) error {
	const blockBytes = 4096
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	offset := j.random.IntN(len(content))
	method := drawElement(j.random, []string{"flip", "flip", "zero", "truncate"})
	j.logger.Info("damaging a file", "path", path, "size", len(content), "method", method, "offset", offset)
	switch method {
	case "flip":
		content[offset] ^= 1 << j.random.IntN(8)
	case "zero":
		clear(content[offset:min(offset+blockBytes, len(content))])
	default:
		content = content[:offset]
	}
	return os.WriteFile(path, content, 0o600)
}

func (r *run) markNodeDamaged(node process) { r.damagedNodes.Store(filepath.Base(node.LogPath), true) }

func (r *run) isNodeDamaged(logPath string) bool {
	_, isDamaged := r.damagedNodes.Load(filepath.Base(logPath))
	return isDamaged
}

// drawFiles returns up to maxFileCount of the files under state/subdirectory whose names end with suffix, for the caller to damage.
func (j *injection) drawFiles(node process, maxFileCount int, subdirectory, suffix string) (drawn []fileEntry) {
	j.markNodeDamaged(node)
	files := listFiles(filepath.Join(node.DataDirectory, "state", subdirectory), suffix)
	for _, index := range j.random.Perm(len(files))[:min(len(files), 1+j.random.IntN(maxFileCount))] {
		drawn = append(drawn, files[index])
	}
	return drawn
}

// corruptFiles restarts node, and meanwhile damages the files of drawFiles.
func (j *injection) corruptFiles(node process, maxFileCount int, subdirectory, suffix string) error {
	return j.killProcesses(func() (err error) {
		for _, file := range j.drawFiles(node, maxFileCount, subdirectory, suffix) {
			err = errors.Join(err, j.damageFile(file.path))
		}
		return err
	}, node)
}

func corruptSegments(j *injection) error { return j.corruptFiles(j.drawNode(), 8, "replicas", ".seg") }

func corruptLog(j *injection) error { return j.corruptFiles(j.drawNode(), 1, "log", "") }

func corruptStore(j *injection) error {
	return j.damageDurableData(func(node process) error { return j.corruptFiles(node, 3, "replicas/store", "") })
}

// flipBits inverts one bit in each of up to maxFileCount files of a running node, in place, so that its mappings show the damage.
func (j *injection) flipBits(node process, maxFileCount int, subdirectory, suffix string) (err error) {
	defer j.lockProcesses(node)()
	for _, file := range j.drawFiles(node, maxFileCount, subdirectory, suffix) {
		offset, mask := j.random.Int64N(file.size), byte(1)<<j.random.IntN(8)
		j.logger.Info("flipping a bit", "path", file.path, "size", file.size, "offset", offset, "mask", mask)
		// The node may have removed or truncated the file meanwhile.
		if flipErr := flipBit(file.path, offset, mask); !errors.Is(flipErr, fs.ErrNotExist) && !errors.Is(flipErr, io.EOF) {
			err = errors.Join(err, flipErr)
		}
	}
	return err
}

func flipBit(path string, offset int64, mask byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		_, err = file.WriteAt([]byte{value[0] ^ mask}, offset)
	}
	return errors.Join(err, file.Close())
}

func flipSegmentBits(j *injection) error {
	return runInOrder(func() error { return j.flipBits(j.drawNode(), 16, "replicas", ".seg") }, j.holdFault)
}

func flipDurableBits(j *injection) error {
	subdirectory := drawElement(j.random, []string{"replicas/store", "replicas/store", "log"})
	return j.damageDurableData(func(node process) error { return j.flipBits(node, 8, subdirectory, "") })
}

// damageDurableData calls damage for one node, and replaces its disk if it has not found the damage by the end of the step.
// Otherwise it could lose its identity at any later time, in addition to another node.
func (j *injection) damageDurableData(damage func(node process) error) error {
	node := j.drawNode()
	status, err := j.waitForHealthyStatus(j.ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(status.Nodes, func(other client.Node) bool { return other.Address == node.Address })
	if err := runInOrder(func() error { return damage(node) }, j.holdFault); err != nil {
		return err
	}
	current, err := j.waitForHealthyStatus(j.ctx)
	// index is negative if the node was between two identities.
	if err != nil || index >= 0 && !slices.ContainsFunc(current.Nodes, func(other client.Node) bool { return other.ID == status.Nodes[index].ID }) {
		return err
	}
	return j.replaceDisk(node)
}
