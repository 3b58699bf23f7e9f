package replica

import (
	"context"
	"encoding/hex"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A rescued text is one that a node could not store when a copy that had it intact was deleted. Each has a file in
// Config.RescueDirectory, so the rest of that copy delays no erasure and takes no space.

const rescuedTextMagic statefile.Magic = "GSRT"

func (c *Config) getRescuePath(key []byte) string {
	return c.FS.PathJoin(c.RescueDirectory, hex.EncodeToString(key))
}

// decodeRescueName also accepts the temporary file of an interrupted write.
func decodeRescueName(name string) []byte {
	key, _ := hex.DecodeString(strings.TrimSuffix(name, ".tmp")) // The caller validates the key.
	return key
}

func (c *Config) rescueText(text *pb.StoredText) {
	err := statefile.CreateDirectory(c.FS, c.RescueDirectory)
	if err == nil {
		err = statefile.Write(c.FS, c.getRescuePath(text.Key), rescuedTextMagic, text)
	}
	if err != nil {
		c.Logger.Error("cannot keep a text that another node cannot read", "error", err)
	}
}

func (c *Config) readRescuedText(key []byte) ([]byte, error) {
	text := &pb.StoredText{}
	err := statefile.Read(c.FS, c.getRescuePath(key), rescuedTextMagic, text)
	return text.Record, err
}

// OfferRescuedTexts sends the rescued texts again. It deletes each once another node can read it, or once a majority of its partition
// no longer needs it.
func (s *textService) OfferRescuedTexts(ctx context.Context) {
	c := &s.config
	names, _ := c.FS.List(c.RescueDirectory) // It is usually absent, and the next call tries again.
	current, partitionByName := c.GetMap(), map[string]*clustermap.Partition{}
	for _, name := range names {
		documentKey, err := store.DecodeDocumentKey(decodeRescueName(name))
		if err != nil || ctx.Err() != nil {
			continue
		}
		// The read also shows its damage to a node that has forgotten it.
		partition := current.FindPartition(documentKey)
		if _, err := c.fetchTextOfPartition(partition, decodeRescueName(name)); err == nil {
			c.removeRescuedText(name)
		} else {
			partitionByName[name] = partition
		}
	}
	if len(partitionByName) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, textOfferTimeout)
	defer cancel()
	unreadable := c.fetchUnreadableTexts(ctx, current.Nodes, keyspace.FullRange)
	c.sendTexts(ctx, c.readRescuedText, unreadable)
	digestByKey := unreadable.collectDigests()
	for name, partition := range partitionByName {
		if _, isNeeded := digestByKey[string(decodeRescueName(name))]; !isNeeded && unreadable.hasMajority(partition) {
			c.removeRescuedText(name)
		}
	}
}

// hasMajority reports whether most voters of partition have answered.
func (u unreadableTextsByNode) hasMajority(partition *clustermap.Partition) bool {
	answerCount := 0
	for _, node := range partition.Replicas {
		if u[changelog.NodeID(node.ID)] != nil {
			answerCount++
		}
	}
	return 2*answerCount > len(partition.Replicas)
}

func (c *Config) removeRescuedText(name string) {
	if err := c.FS.Remove(c.FS.PathJoin(c.RescueDirectory, name)); err != nil {
		c.Logger.Warn("cannot delete a rescued text", "error", err)
	}
}
