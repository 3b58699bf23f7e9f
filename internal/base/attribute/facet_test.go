package attribute

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

func TestFacetRefusesTooManyValuesInBoundedMemory(t *testing.T) {
	for padding, expectedCode := range map[int]apierror.Code{1: apierror.InvalidRequest, 1000: apierror.TooLarge} {
		facet := NewFacet("a")
		for i := range 2 * MaxFacetValues {
			encoded, err := Encode(fmt.Appendf(nil, `{"a":"%*d"}`, padding, i))
			if err != nil {
				t.Fatal(err)
			}
			facet.AddValue(findValue(encoded, "a"), 1)
		}
		_, err := facet.Encode()
		if !apierror.HasCode(err, expectedCode) || len(facet.counts) > MaxFacetValues+1 || facet.valueBytes > maxFacetBytes+MaxEncodedBytes {
			t.Errorf("padding=%d: %d values of %d bytes, error = %v, expected %s", padding, len(facet.counts), facet.valueBytes, err, expectedCode)
		}
	}
}

func TestFacetAcceptsStringsOfExactlyTheLimit(t *testing.T) {
	const valueCount = 64
	facet := NewFacet("a")
	addValue := func(width, value int) error {
		encoded, err := Encode(fmt.Appendf(nil, `{"a":"%*d"}`, width, value))
		require.NoError(t, err)
		facet.AddValue(findValue(encoded, "a"), 1)
		_, err = facet.Encode()
		return err
	}
	for i := range valueCount {
		require.NoError(t, addValue(maxFacetBytes/valueCount, i))
	}
	require.True(t, apierror.HasCode(addValue(1, 0), apierror.TooLarge))
}
