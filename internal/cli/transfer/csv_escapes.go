package transfer

import (
	"bytes"
	"fmt"
	"strings"
)

// escapeDetector finds rows with backslash escapes, as PostgreSQL's COPY, mysql --batch and jq's @tsv write them.
type escapeDetector struct {
	delimiter rune
	// isVerbatim is set once the file is known to have no escapes.
	isVerbatim bool
}

func newBackslashError(escape string) error {
	return fmt.Errorf("a field has %s, as in a database dump with backslash escapes; "+
		"export it as CSV with commas, or pass --unquoted to read every field verbatim", escape)
}

// checkRow refuses a row whose backslashes all start an escape. Any other backslash, or a quoted line break, shows that the file is no dump.
func (d *escapeDetector) checkRow(text []byte) error {
	var escape string
	for d.isVerbatim = d.isVerbatim || bytes.ContainsRune(text, '\n'); !d.isVerbatim; {
		_, rest, hasBackslash := bytes.Cut(text, []byte(`\`))
		switch {
		case !hasBackslash && escape == "":
			return nil
		case !hasBackslash:
			return newBackslashError(escape)
		case len(rest) == 0:
			// MySQL's INTO OUTFILE writes a backslash before a line break.
			return newBackslashError(`a final \`)
		case strings.ContainsRune(`nrt\`+string(d.delimiter), rune(rest[0])):
			escape = `\` + string(rest[:1])
		// These escapes of rare control characters are no evidence either way.
		case !strings.ContainsRune("bfv0", rune(rest[0])):
			d.isVerbatim = true
		}
		text = rest[1:]
	}
	return nil
}
