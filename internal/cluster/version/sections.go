package version

import (
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// CheckSections refuses an operation with a section, in a text or in an ACL, before Version3. A node of the previous release could not decode that text.
func CheckSections(configuration *pb.Configuration, operation *pb.Operation) error {
	if GetVersion(configuration) < Version3 && document.UsesSections(operation) {
		return apierror.New(apierror.UpgradeBlocked, "document %q has sections, which need cluster version 3: run genswitch upgrade finalize", operation.Id)
	}
	return nil
}
