package segment

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestKeyHashOfAnotherIDIsFound(t *testing.T) {
	scheme, err := analysis.ParseScheme([]byte(analysis.InitialSchemeJSON))
	if err != nil {
		t.Fatal(err)
	}
	for hashedID, expected := range map[string]bool{"second": true, "first": false} {
		builder := NewBuilder(scheme)
		builder.Add(Document{ID: "first", KeyHash: keyspace.HashName("first")})
		builder.Add(Document{ID: "second", KeyHash: keyspace.HashName(hashedID)})
		if actual := builder.Finish().HasMatchingKeyHashes(); actual != expected {
			t.Errorf("HasMatchingKeyHashes()=%t with the hash of %q, expected %t", actual, hashedID, expected)
		}
	}
}
