package opensearch

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/client"
)

type documentKey struct{ org, id string }

// documentState merges the content and the ACL, which genswitch versions independently and
// OpenSearch holds in one document. Its slices and maps are never modified.
type documentState struct {
	content   client.Document // without its ACL
	acl       client.ACL
	isPresent bool
	// sequence counts the changes, and is the external version in OpenSearch.
	sequence, acknowledgedSequence int64
}

// revision is the state of a document that has to be written.
type revision struct {
	key documentKey
	documentState
}

type membershipKey struct{ org, principal string }

type membership struct {
	version   int64
	isPresent bool
}

// applicationState is what an application on OpenSearch keeps in its own database. Here it costs
// the cluster nothing. It is safe for concurrent use.
type applicationState struct {
	mutex     sync.RWMutex
	documents map[documentKey]documentState
	// memberships maps a member to its groups, which are principals.
	memberships map[membershipKey]map[string]membership
}

func newApplicationState() *applicationState {
	return &applicationState{documents: map[documentKey]documentState{}, memberships: map[membershipKey]map[string]membership{}}
}

// isNewer implements the order of a register: the higher version wins, and then the removal.
func isNewer(version int64, isPresent bool, currentVersion int64, isCurrentPresent bool) bool {
	return version > currentVersion || version == currentVersion && isCurrentPresent && !isPresent
}

// applyOperation returns the result of o, and the revision that OpenSearch lacks, if any.
func (s *applicationState) applyOperation(o *client.Operation) (client.WriteResult, *revision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if o.Op == client.OpAddMember || o.Op == client.OpRemoveMember {
		return s.applyMembership(o), nil
	}
	key := documentKey{o.Org, o.ID}
	document, result := s.documents[key], client.WriteResult{Result: client.ResultSuperseded}
	acl := o.ACL
	if o.Op == client.OpSetACL {
		acl = &client.ACL{Version: o.Version, Allow: o.Allow, Deny: o.Deny}
	} else if isNewer(o.Version, o.Op == client.OpPut, document.content.Version, document.isPresent) {
		document.content = client.Document{Version: o.Version, Title: o.Title, Body: o.Body, Attributes: o.Attributes}
		document.isPresent, result.Result = o.Op == client.OpPut, client.ResultApplied
		document.sequence++
	}
	if acl != nil && acl.Version > document.acl.Version {
		document.acl, result.Result = *acl, client.ResultApplied
		if document.isPresent {
			document.sequence++
		}
	}
	s.documents[key], result.Version = document, document.content.Version
	if document.sequence == document.acknowledgedSequence {
		return result, nil
	}
	return result, &revision{key, document}
}

func (s *applicationState) applyMembership(o *client.Operation) client.WriteResult {
	key, group := membershipKey{o.Org, o.Principal}, "group:"+o.Group
	current := s.memberships[key][group]
	if !isNewer(o.Version, o.Op == client.OpAddMember, current.version, current.isPresent) {
		return client.WriteResult{Result: client.ResultSuperseded, Version: current.version}
	}
	if s.memberships[key] == nil {
		s.memberships[key] = map[string]membership{}
	}
	s.memberships[key][group] = membership{o.Version, o.Op == client.OpAddMember}
	return client.WriteResult{Result: client.ResultApplied, Version: o.Version}
}

func (s *applicationState) acknowledgeRevision(r *revision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	document := s.documents[r.key]
	document.acknowledgedSequence = max(document.acknowledgedSequence, r.sequence)
	s.documents[r.key] = document
}

// listPrincipals returns everything that user holds, through nested groups, in sorted order so that
// OpenSearch can cache the filter.
func (s *applicationState) listPrincipals(org, user string) []string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	principals := []string{"user:" + user, "everyone"}
	for i := 0; i < len(principals); i++ {
		for group, member := range s.memberships[membershipKey{org, principals[i]}] {
			if member.isPresent && !slices.Contains(principals, group) {
				principals = append(principals, group)
			}
		}
	}
	slices.Sort(principals)
	return principals
}

// findDocument returns nil if the document is absent, or user is not empty and may not read it.
func (s *applicationState) findDocument(key documentKey, user string) *client.Document {
	principals := s.listPrincipals(key.org, user)
	isHeld := func(principal string) bool { return slices.Contains(principals, principal) }
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	document := s.documents[key]
	if !document.isPresent || user != "" && (!slices.ContainsFunc(document.acl.Allow, isHeld) || slices.ContainsFunc(document.acl.Deny, isHeld)) {
		return nil
	}
	document.content.ACL = &document.acl
	return &document.content
}

// countDocuments bounds the number of documents in an index.
func (s *applicationState) countDocuments() (minCount, maxCount int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, document := range s.documents {
		if document.sequence != document.acknowledgedSequence {
			maxCount++
		} else if document.isPresent {
			minCount++
			maxCount++
		}
	}
	return minCount, maxCount
}

func (s *applicationState) countTextBytes() (byteCount uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, document := range s.documents {
		byteCount += uint64(len(document.content.Title) + len(document.content.Body))
	}
	return byteCount
}
