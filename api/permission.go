package api

// Member is a direct member of a group, with the version of the write that added it.
type Member struct {
	Principal string `json:"principal"`
	Version   int64  `json:"version"`
}

// MemberList is a page of a group's members. It can be short or empty although Next is set.
type MemberList struct {
	Members []Member `json:"members"`
	// Next requests the following page. It is empty on the last one.
	Next string `json:"next,omitempty"`
}

// GroupList is the groups that a user holds, directly, through other groups or through everyone.
type GroupList struct {
	// Groups is sorted. Its names have no "group:" prefix.
	Groups []string `json:"groups"`
}
