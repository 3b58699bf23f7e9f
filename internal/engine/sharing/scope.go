package sharing

import "slices"

// Scope is an immutable set of organizations, future ones included. The zero value has all.
type Scope struct {
	// isList means that the scope is orgs. Otherwise it is all other organizations.
	isList bool
	// orgs is sorted.
	orgs []string
}

func containsName(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

// ContainsOrg reports whether org is in s.
func (s Scope) ContainsOrg(org string) bool { return containsName(s.orgs, org) == s.isList }

// ContainsAll reports whether s has every organization.
func (s Scope) ContainsAll() bool { return !s.isList && len(s.orgs) == 0 }

// ContainsScope reports whether other is a subset of s.
func (s Scope) ContainsScope(other Scope) bool {
	return !slices.ContainsFunc(slices.Concat(s.orgs, other.orgs, []string{otherOrgs}), func(org string) bool {
		return other.ContainsOrg(org) && !s.ContainsOrg(org)
	})
}

// Union returns the organizations that are in s or in other.
func (s Scope) Union(other Scope) Scope {
	union := Scope{isList: s.isList && other.isList, orgs: slices.Concat(s.orgs, other.orgs)}
	slices.Sort(union.orgs)
	union.orgs = slices.DeleteFunc(slices.Compact(union.orgs), func(org string) bool { return (s.ContainsOrg(org) || other.ContainsOrg(org)) != union.isList })
	return union
}
