package router

import (
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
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
			Properties map[string]any  `json:"properties"`
			Enum       []apierror.Code `json:"enum"`
		} `json:"schemas"`
	} `json:"components"`
}

func fetchDescription(t *testing.T) (description openAPIDescription) {
	_, text := startFixture(t, &fakeNode{}).sendRequest("GET /v1/openapi.json", nil)
	requireNoError(t, json.Unmarshal([]byte(text), &description))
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

func TestOpenAPISchemasMatchTypes(t *testing.T) {
	schemas := fetchDescription(t).Components.Schemas
	for name, value := range map[string]any{
		"ACL": aclJSON{}, "Put": putJSON{}, "Document": documentJSON{}, "WriteResult": writeResultJSON{}, "Line": lineJSON{},
		"BulkItem": bulkItem{}, "BulkResponse": bulkResponseJSON{}, "Changes": changesResponseJSON{}, "SearchRequest": searchRequestJSON{},
		"Hit": hitJSON{}, "SearchResponse": searchResponseJSON{}, "CreateGeneration": createGenerationJSON{}, "Progress": progressJSON{},
		"Generation": generationJSON{}, "Check": checkJSON{}, "Verification": verificationJSON{}, "Cutover": cutoverJSON{},
		"Rollback": rollbackJSON{}, "Route": routeJSON{}, "Rollout": rolloutJSON{}, "AnalyzeRequest": analyzeRequestJSON{}, "Analysis": analyzeResponseJSON{},
		"ComparedQuery": client.ComparedQuery{}, "RecentQueries": recentQueriesJSON{}, "CompareRequest": compareRequestJSON{}, "Comparison": client.Comparison{},
		"GenerationSummary": client.GenerationSummary{}, "QueryChange": client.QueryChange{}, "OrgChange": client.OrgChange{},
		"ExplainRequest": explainRequestJSON{}, "Explanation": explanationJSON{}, "FieldExplanation": fieldExplanationJSON{}, "TermExplanation": termExplanationJSON{},
		"CreateToken": createTokenJSON{}, "CreateUserToken": createUserTokenJSON{}, "Token": tokenJSON{}, "TokenList": tokenListJSON{},
		"Repair": repairJSON{}, "Drain": drainJSON{}, "Problem": problem{}, "Cluster": clustermap.Status{}, "NodeStatus": clustermap.NodeStatus{},
		"GroupStatus": clustermap.GroupStatus{}, "ReplicaStatus": clustermap.ReplicaStatus{},
	} {
		if actual, expected := slices.Sorted(maps.Keys(schemas[name].Properties)), listFieldNames(reflect.TypeOf(value)); !slices.Equal(actual, expected) {
			t.Errorf("schema %s has the properties %v, expected %v", name, actual, expected)
		}
	}
	if actual, expected := slices.Sorted(slices.Values(schemas["Code"].Enum)), slices.Sorted(maps.Keys(statusByCode)); !slices.Equal(actual, expected) {
		t.Errorf("codes = %v, expected %v", actual, expected)
	}
	for _, reference := range regexp.MustCompile(`#/components/schemas/(\w+)`).FindAllStringSubmatch(string(openAPIDocument), -1) {
		if _, found := schemas[reference[1]]; !found {
			t.Errorf("%s is not defined", reference[0])
		}
	}
}
