package auth

import (
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
)

// RoleNames has the name of each role in the API.
var RoleNames = map[pb.Role]string{pb.Role_ROLE_SEARCH: "search", pb.Role_ROLE_WRITE: "write", pb.Role_ROLE_ADMIN: "admin"}

// CheckRole admits role and the admin role.
func CheckRole(claims *pb.TokenClaims, role pb.Role) error {
	if claims.Role != role && claims.Role != pb.Role_ROLE_ADMIN {
		return apierror.New(apierror.Forbidden, "token %s has the role %s, expected %s", claims.Id, RoleNames[claims.Role], RoleNames[role])
	}
	return nil
}

// CheckScope requires all organizations if org is empty.
func CheckScope(claims *pb.TokenClaims, role pb.Role, org string) error {
	if err := CheckRole(claims, role); err != nil || access.CoversOrg(claims, org) {
		return err
	}
	if org == "" {
		return apierror.New(apierror.Forbidden, "token %s is limited to some organizations, and the request concerns all", claims.Id)
	}
	return apierror.New(apierror.Forbidden, "token %s does not cover the organization %q", claims.Id, org)
}
