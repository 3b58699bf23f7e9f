package generation

import (
	"io"
	"testing"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestDamagedMergeOutputDiscardsNoSegment(t *testing.T) {
	f := newFixture(t)
	f.applyOperation(storetest.NewPut(org, "first", 1, "word", nil))
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	_, err := f.index.files.writeFile(func(output io.Writer) error {
		_, err := output.Write(make([]byte, 100))
		return err
	})
	if err == nil {
		t.Fatal("writeFile accepted a file without a header")
	}
	o := f.index.getOrgIndex(f.catalog.GetOrg(org))
	if o.handleIndexError(err); !o.published.Load().isComplete {
		t.Error("the index has lost documents")
	}
}
