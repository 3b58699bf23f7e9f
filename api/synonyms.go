package api

// Synonyms are the equivalent words and phrases of an organization. The highest version wins.
type Synonyms struct {
	Version int64 `json:"version"`
	// Sets may be empty but not nil. A search for one entry of a set also finds the others.
	Sets [][]string `json:"sets"`
	// Epoch is as in Operation. A read omits it.
	Epoch int64 `json:"epoch,omitzero"`
}
