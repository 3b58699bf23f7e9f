package api

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

type schema struct {
	Reference  string             `json:"$ref"`
	Type       any                `json:"type"`
	Properties map[string]*schema `json:"properties"`
	Required   []string           `json:"required"`
	Items      *schema            `json:"items"`
	OneOf      []*schema          `json:"oneOf"`
}

// bodyTypes maps the schemas of whole bodies to their types. The others are reached through fields.
var bodyTypes = map[string]any{
	"Put": Document{}, "SectionACL": SectionACL{}, "WriteResult": WriteResult{}, "BulkResponse": BulkResponse{}, "Changes": ChangesResponse{},
	"SearchRequest": SearchRequest{}, "Range": Range{}, "Condition": Condition{}, "SearchResponse": SearchResponse{}, "Facet": Facet{},
	"RangeFacet": RangeFacet{}, "RangeCount": RangeCount{},
	"EstimateRequest": EstimateRequest{}, "Estimate": Estimate{},
	"CreateGeneration": CreateGenerationRequest{}, "Generations": GenerationList{}, "Verification": Verification{},
	"Cutover": CutoverRequest{}, "Rollback": RollbackRequest{}, "Route": Route{},
	"RecentQueries": RecentQueries{}, "QuerySummary": QuerySummary{}, "CompareRequest": CompareRequest{}, "Comparison": Comparison{},
	"Synonyms": Synonyms{}, "SimilarRequest": SimilarRequest{}, "ExplainRequest": ExplainRequest{}, "Explanation": Explanation{}, "AnalyzeRequest": AnalyzeRequest{}, "Analysis": Analysis{},
	"CreateToken": CreateTokenRequest{}, "CreateUserToken": CreateUserTokenRequest{}, "TokenList": TokenList{},
	"AttributeUpdate": AttributeUpdate{}, "MemberList": MemberList{}, "GroupList": GroupList{},
	"RestoreList": RestoreList{}, "CreateRestore": CreateRestoreRequest{}, "CommitUpload": CommitUploadRequest{},
	"BackupList": BackupList{}, "StartBackupTask": BackupTaskRequest{}, "BackupTask": BackupTask{}, "BackupSchedule": BackupSchedule{}, "BackupScheduleList": BackupScheduleList{},
	"BeginCut": BeginCutRequest{}, "Cut": Cut{}, "AdvanceCut": AdvanceCutRequest{}, "CutPage": CutPage{},
	"BeginRepair": BeginRepairRequest{}, "CompleteRepair": CompleteRepairRequest{}, "RepairList": RepairList{},
	"UpgradeStatus": UpgradeStatus{}, "FinalizeUpgrade": FinalizeUpgradeRequest{},
	"Drain": Drain{}, "Cluster": Cluster{}, "Split": SplitRequest{}, "OrgPartitions": OrgPartitions{},
	"Document": struct {
		ID string `json:"id"`
		Document
		// Only a write has it.
		Epoch int64 `json:"-"`
	}{},
	"Problem": struct {
		Type  string `json:"type"`
		Title string `json:"title"`
		Error
	}{},
}

func getJSONType(goType reflect.Type) string {
	switch kind := goType.Kind(); {
	case kind == reflect.String || goType == reflect.TypeFor[time.Time]():
		return "string"
	case kind == reflect.Bool:
		return "boolean"
	case kind == reflect.Float64:
		return "number"
	case kind == reflect.Struct || kind == reflect.Map || goType == reflect.TypeFor[json.RawMessage]():
		return "object"
	case kind == reflect.Slice || kind == reflect.Array:
		return "array"
	}
	return "integer"
}

func (s *schema) allowsType(name string) bool {
	names, _ := s.Type.([]any)
	return s.Type == name || slices.Contains(names, any(name)) ||
		slices.ContainsFunc(s.OneOf, func(alternative *schema) bool { return alternative.allowsType(name) })
}

func TestSchemasMatchTypes(t *testing.T) {
	var description struct {
		Components struct{ Schemas map[string]*schema }
	}
	if err := json.Unmarshal([]byte(OpenAPIDescription), &description); err != nil {
		t.Fatal(err)
	}
	schemas := description.Components.Schemas
	// These have no struct in this package.
	isCompared := map[*schema]bool{schemas["Scheme"]: true, schemas["Health"]: true}
	lastTypes := map[*schema]reflect.Type{}
	var compareSchema func(path string, actual *schema, goType reflect.Type)
	compareSchema = func(path string, actual *schema, goType reflect.Type) {
		if actual != nil && actual.Reference != "" {
			actual = schemas[strings.TrimPrefix(actual.Reference, "#/components/schemas/")]
		}
		if goType.Kind() == reflect.Pointer {
			goType = goType.Elem()
		}
		if actual != nil && lastTypes[actual] == goType {
			return // This ends the recursion of a type that contains itself.
		}
		isCompared[actual], lastTypes[actual] = true, goType
		switch expected := getJSONType(goType); {
		case actual != nil && goType.Kind() == reflect.Interface:
		case actual == nil || !actual.allowsType(expected):
			t.Errorf("%s has the schema %+v, expected one of type %s", path, actual, expected)
		case expected == "array":
			compareSchema(path+"[]", actual.Items, goType.Elem())
		case expected == "object" && goType.Kind() == reflect.Struct:
			var fieldNames []string
			for _, field := range reflect.VisibleFields(goType) {
				if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
					fieldNames = append(fieldNames, name)
					compareSchema(path+"."+name, actual.Properties[name], field.Type)
				}
			}
			for _, name := range slices.AppendSeq(slices.Clone(actual.Required), maps.Keys(actual.Properties)) {
				if !slices.Contains(fieldNames, name) {
					t.Errorf("%s.%s is not a field of %s", path, name, goType)
				}
			}
		}
	}
	for name, value := range bodyTypes {
		compareSchema(name, schemas[name], reflect.TypeOf(value))
	}
	for name, actual := range schemas {
		if actual.Properties != nil && !isCompared[actual] {
			t.Errorf("schema %s has no type: add it to bodyTypes", name)
		}
	}
}
