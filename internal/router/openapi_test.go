package router

import (
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
)

type openAPIDescription struct {
	Paths map[string]map[string]struct {
		Parameters []struct {
			Name string `json:"name"`
		} `json:"parameters"`
		RequestBody any    `json:"requestBody"`
		Security    *[]any `json:"security"`
	} `json:"paths"`
	Components struct {
		Schemas map[string]struct {
			Enum []apierror.Code `json:"enum"`
		} `json:"schemas"`
	} `json:"components"`
}

func fetchDescription(t *testing.T) (description openAPIDescription) {
	_, text := startFixture(t, &fakeNode{}).sendRequest("GET /v1/openapi.json", nil)
	require.NoError(t, json.Unmarshal([]byte(text), &description))
	return description
}

func TestOpenAPIDescribesEveryEndpoint(t *testing.T) {
	paths := fetchDescription(t).Paths
	for _, e := range endpoints {
		operation, found := paths[e.pattern][strings.ToLower(e.method)]
		var queryNames []string
		for _, parameter := range operation.Parameters {
			if parameter.Name != "" {
				queryNames = append(queryNames, parameter.Name)
			}
		}
		if !found || !slices.Equal(queryNames, e.queryNames) || (operation.RequestBody != nil) != (e.maxBodyBytes > 0) ||
			(operation.Security != nil) != (e.class == classPublic) {
			t.Errorf("%s %s is described as %+v", e.method, e.pattern, operation)
		}
		delete(paths[e.pattern], strings.ToLower(e.method))
	}
	for path, operations := range paths {
		if len(operations) > 0 {
			t.Errorf("%s has described operations without an endpoint: %v", path, operations)
		}
	}
}

func listFieldNames(structType reflect.Type) (names []string) {
	for _, field := range reflect.VisibleFields(structType) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func TestStrictTypesHaveTheFieldsOfPublicTypes(t *testing.T) {
	for _, pair := range [][2]any{
		{aclJSON{}, api.ACL{}}, {putJSON{}, api.Document{}}, {lineJSON{}, api.Operation{}},
		{beginRepairJSON{}, api.BeginRepairRequest{}}, {completeRepairJSON{}, api.CompleteRepairRequest{}},
		{changesResponseJSON{}, api.ChangesResponse{}}, {searchRequestJSON{}, api.SearchRequest{}}, {hitJSON{}, api.Hit{}},
		{searchResponseJSON{}, api.SearchResponse{}}, {progressJSON{}, api.Progress{}}, {generationJSON{}, api.Generation{}},
		{cutoverJSON{}, api.CutoverRequest{}}, {routeJSON{}, api.Route{}}, {analyzeRequestJSON{}, api.AnalyzeRequest{}},
		{analyzeResponseJSON{}, api.Analysis{}}, {explainRequestJSON{}, api.ExplainRequest{}},
		{createTokenJSON{}, api.CreateTokenRequest{}}, {createUserTokenJSON{}, api.CreateUserTokenRequest{}},
	} {
		if actual, expected := listFieldNames(reflect.TypeOf(pair[0])), listFieldNames(reflect.TypeOf(pair[1])); !slices.Equal(actual, expected) {
			t.Errorf("%T has the fields %v, expected %v", pair[0], actual, expected)
		}
	}
}

func TestOpenAPIDefinesEveryCodeAndReference(t *testing.T) {
	schemas := fetchDescription(t).Components.Schemas
	if actual, expected := slices.Sorted(slices.Values(schemas["Code"].Enum)), slices.Sorted(maps.Keys(statusByCode)); !slices.Equal(actual, expected) {
		t.Errorf("codes = %v, expected %v", actual, expected)
	}
	for _, reference := range regexp.MustCompile(`#/components/schemas/(\w+)`).FindAllStringSubmatch(api.OpenAPIDescription, -1) {
		if _, found := schemas[reference[1]]; !found {
			t.Errorf("%s is not defined", reference[0])
		}
	}
}
