package router

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"strconv"

	"github.com/genswitch/genswitch/internal/base/pb"
)

var (
	permissionKinds = []pb.OperationKind{kindDelete, kindSetACL, kindAddMember, kindRemoveMember, kindEraseOrg}
	resetKinds      = []pb.OperationKind{kindResetContent, kindResetACL, kindResetMember}
)

// minLineBytes is below the length of any valid line.
const minLineBytes = 32

// recordRefusedPermissionChange counts a failed request of classBulk in classPermissionBulk too, if a line other than
// the first changes permissions. A large body is inspected after the response, as far as the client still sends it.
func (m *routerMetrics) recordRefusedPermissionChange(x *exchange, status int) {
	if !isTransientStatus(status) || x.endpoint == nil || cmp.Or(x.class, x.endpoint.class) != classBulk {
		return
	}
	failures := m.failures.WithLabelValues(string(classPermissionBulk), strconv.Itoa(status))
	inspectUnreadBody := func() {
		if hasPermissionChange(io.LimitReader(x.bodyReader, maxBulkBodyBytes)) {
			failures.Inc()
		}
	}
	switch {
	case hasPermissionChange(bytes.NewReader(x.body)):
		failures.Inc()
	case x.hasLargeUnreadBody():
		x.inspectUnreadBody = inspectUnreadBody
	case x.bodyReader != nil:
		inspectUnreadBody()
	}
}

// isLineOfKinds judges a line by text, its first streamBufferBytes, for kinds without text. It parses few lines, since the
// router is overloaded. A line of that length may be an ACL whose op comes later.
func isLineOfKinds(text []byte, kinds []pb.OperationKind) (isMatch bool) {
	namesKind := func(kind pb.OperationKind) bool { return bytes.Contains(text, []byte(`"`+operationNames[kind]+`"`)) }
	if len(text) >= minLineBytes && (len(text) == streamBufferBytes || slices.ContainsFunc(kinds, namesKind)) {
		_, isMatch = inspectLinePrefix(bytes.TrimPrefix(text, byteOrderMark))
	}
	return isMatch
}

func hasPermissionChange(body io.Reader) bool {
	lines := bufio.NewReaderSize(body, streamBufferBytes)
	for isLineStart := true; ; {
		text, err := lines.ReadSlice('\n')
		if isLineStart && isLineOfKinds(text, permissionKinds) {
			return true
		}
		if isLineStart = err == nil; !isLineStart && !errors.Is(err, bufio.ErrBufferFull) {
			return false
		}
	}
}
