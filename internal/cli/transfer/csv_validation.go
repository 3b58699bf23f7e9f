package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
)

// maxFooterRowCount limits the invalid rows at the end of a file that SourceOptions.SkipFooter skips.
const maxFooterRowCount = 10

// csvValidation is what validateRows has learned of a file.
type csvValidation struct {
	validRowCount int64
	titles        []record
	// footer is the invalid rows after the last valid one, unless they exceed maxFooterRowCount.
	footer []record
	// decimalSeparator is that of all numbers in the file.
	decimalSeparator byte
}

// validateRows reads the whole file, and calls refuseRow for each invalid row that is not in the footer.
func (t *csvTable) validateRows(ctx context.Context, refuseRow func(record)) (result csvValidation, err error) {
	consecutiveInvalidCount, headers := 0, secondHeaderDetector{}
	result.titles = t.header.linesAbove
	for ctx.Err() == nil {
		next, err := t.readRow()
		if err == io.EOF {
			result.decimalSeparator, err = t.layout.numbers.resolveDecimalSeparator()
			return result, cmp.Or(err, headers.checkRows())
		} else if err != nil {
			return result, err
		}
		if err = t.validateRow(next); err == nil {
			headers.addRow(t, next)
			result.validRowCount++
			consecutiveInvalidCount = 0
		} else {
			invalid := record{lineNumber: next.lineNumber, text: next.text}
			invalid.setInvalid(err)
			result.footer = append(result.footer, invalid)
			consecutiveInvalidCount++
		}
		if err == nil || result.validRowCount == 0 || consecutiveInvalidCount > maxFooterRowCount || len(next.text) > readBufferBytes {
			for _, invalid := range result.footer {
				refuseRow(invalid)
			}
			result.footer = nil
		}
	}
	return result, ctx.Err()
}

func (t *csvTable) validateRow(next row) error {
	put, err := t.parseRow(next)
	if err != nil {
		return err
	} else if err := checkPutLimits(put); err != nil {
		return err
	}
	// An ACL column refuses a second header, whose cell is no principal. Without one, a second file's ACL would be read as text.
	if t.layout.hasACLColumn() || len(t.layout.options.Allow) == 0 || t.layout.options.PrincipalsAsText {
		return nil
	}
	cells := slices.Clone(next.cells)
	for _, name := range t.layout.sectionNames {
		for _, index := range slices.Concat(t.layout.indexesByField[sectionPrefix+name+"."+columnAllow], t.layout.indexesByField[sectionPrefix+name+"."+columnDeny]) {
			cells[index] = ""
		}
	}
	if index := slices.IndexFunc(cells, isPrincipalList); index >= 0 {
		name := strings.TrimSpace(t.header.names[index])
		return fmt.Errorf("column %.80q has the principals %.80q, which --allow would override; pass --column %.80q if they are the readers, "+
			"each file as its own argument if this is a concatenation, or else --principals-as-text", name, next.cells[index], name+"="+columnAllow)
	}
	return nil
}

// checkPutLimits refuses a put that a router would refuse whatever the cluster holds.
func checkPutLimits(put *client.Operation) error {
	parts, byteCount := "title and body", len(put.Title)+len(put.Body)
	for _, text := range put.Sections.Texts {
		parts, byteCount = "title, body and sections", byteCount+len(text)
	}
	if byteCount > document.MaxTextBytes {
		return fmt.Errorf("%s have %d bytes together, the limit is %d", parts, byteCount, document.MaxTextBytes)
	}
	if put.ACL != nil {
		principalCount := len(put.ACL.Allow) + len(put.ACL.Deny)
		for _, lists := range put.ACL.Sections {
			principalCount += len(lists.Allow) + len(lists.Deny)
		}
		if principalCount > identifier.MaxACLPrincipals {
			return fmt.Errorf("allow and deny have %d principals together, the limit is %d", principalCount, identifier.MaxACLPrincipals)
		}
	}
	if put.ContentType != "" {
		if err := new(document.ContentType).UnmarshalText([]byte(put.ContentType)); err != nil {
			return err
		}
	}
	if put.Attributes == nil {
		return nil
	}
	attributes, err := json.Marshal(put.Attributes)
	if err == nil {
		_, err = attribute.Encode(attributes)
	}
	return err
}
