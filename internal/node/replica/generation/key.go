package generation

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Key identifies a generation's index. Restored disks can assign the ID of a lost generation again, but not its UUID.
type Key struct {
	ID ID
	// UUID holds raw bytes. It is empty for a cluster's first generation, and for those from before UUIDs.
	UUID string
}

// GetKey returns the key of description.
func GetKey(description *pb.Generation) Key { return Key{ID(description.Id), string(description.Uuid)} }

// GetKey returns the key of ix.
func (ix *Index) GetKey() Key { return ix.key }

func (k Key) formatDirectoryName() string {
	if k.UUID == "" {
		return fmt.Sprint(k.ID)
	}
	return fmt.Sprintf("%d-%x", k.ID, k.UUID)
}

func parseDirectoryName(name string) (Key, error) {
	idText, uuidText, _ := strings.Cut(name, "-")
	id, idErr := strconv.ParseUint(idText, 10, 64)
	uuid, uuidErr := hex.DecodeString(uuidText)
	return Key{ID(id), string(uuid)}, errors.Join(idErr, uuidErr)
}
