package attribute

import "github.com/go-json-experiment/json/jsontext"

// Encoded is a result of Encode. Its JSON is the object that it stands for.
type Encoded []byte

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (e *Encoded) UnmarshalJSONFrom(decoder *jsontext.Decoder) (err error) {
	*e, err = Read(decoder)
	return err
}

// MarshalJSON implements json.Marshaler.
func (e Encoded) MarshalJSON() ([]byte, error) { return AppendJSON(nil, e) }
