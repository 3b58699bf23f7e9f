package client

import "github.com/genswitch/genswitch/api"

// The bodies of requests and responses. Package api documents them.
type (
	ACL                     = api.ACL
	AccessToken             = api.AccessToken
	Analysis                = api.Analysis
	AttributeUpdate         = api.AttributeUpdate
	Attributes              = api.Attributes
	BeginRepairRequest      = api.BeginRepairRequest
	BulkItem                = api.BulkItem
	AwaitedEdit             = api.AwaitedEdit
	RefusedEdit             = api.RefusedEdit
	BulkResponse            = api.BulkResponse
	CallProfile             = api.CallProfile
	ChangesResponse         = api.ChangesResponse
	Check                   = api.Check
	Chunk                   = api.Chunk
	Cluster                 = api.Cluster
	CompareRequest          = api.CompareRequest
	Relevance               = api.Relevance
	RelevanceMeasures       = api.RelevanceMeasures
	RelevanceLoss           = api.RelevanceLoss
	ComparedQuery           = api.ComparedQuery
	QuerySummary            = api.QuerySummary
	GenerationTraffic       = api.GenerationTraffic
	Comparison              = api.Comparison
	Condition               = api.Condition
	CreateGenerationRequest = api.CreateGenerationRequest
	CreateTokenRequest      = api.CreateTokenRequest
	CreateUserTokenRequest  = api.CreateUserTokenRequest
	CutoverRequest          = api.CutoverRequest
	Document                = api.Document
	Drain                   = api.Drain
	Error                   = api.Error
	SimilarRequest          = api.SimilarRequest
	ExplainRequest          = api.ExplainRequest
	Explanation             = api.Explanation
	FieldExplanation        = api.FieldExplanation
	FieldMatch              = api.FieldMatch
	Generation              = api.Generation
	GenerationSummary       = api.GenerationSummary
	GroupList               = api.GroupList
	Facet                   = api.Facet
	FacetValue              = api.FacetValue
	Hit                     = api.Hit
	Node                    = api.Node
	Member                  = api.Member
	MemberList              = api.MemberList
	Operation               = api.Operation
	OperationSections       = api.OperationSections
	SectionACL              = api.SectionACL
	OrgChange               = api.OrgChange
	OrgPartitions           = api.OrgPartitions
	Partition               = api.Partition
	PartitionProfile        = api.PartitionProfile
	Passage                 = api.Passage
	Progress                = api.Progress
	LateReplicas            = api.LateReplicas
	QueryChange             = api.QueryChange
	Range                   = api.Range
	RangeCount              = api.RangeCount
	RangeFacet              = api.RangeFacet
	Register                = api.Register
	RegisterState           = api.RegisterState
	RepairList              = api.RepairList
	Replica                 = api.Replica
	RollbackRequest         = api.RollbackRequest
	Rollout                 = api.Rollout
	Pin                     = api.Pin
	RoundProfile            = api.RoundProfile
	Route                   = api.Route
	SearchProfile           = api.SearchProfile
	SearchRequest           = api.SearchRequest
	SearchResponse          = api.SearchResponse
	Sort                    = api.Sort
	Synonyms                = api.Synonyms
	ScoringStatistics       = api.ScoringStatistics
	TermStatistics          = api.TermStatistics
	TermExplanation         = api.TermExplanation
	Token                   = api.Token
	Variant                 = api.Variant
	EstimateRequest         = api.EstimateRequest
	Estimate                = api.Estimate
	NodeEstimate            = api.NodeEstimate
	Verification            = api.Verification
	WriteResult             = api.WriteResult
)

// The values of enumerated fields. Package api documents them.
const (
	OpPut           = api.OpPut
	OpDelete        = api.OpDelete
	OpSetAttributes = api.OpSetAttributes
	OpSetACL        = api.OpSetACL
	OpAddMember     = api.OpAddMember
	OpRemoveMember  = api.OpRemoveMember
	OpAwaitText     = api.OpAwaitText
	OpEraseOrg      = api.OpEraseOrg
	OpSetSynonyms   = api.OpSetSynonyms
	OpResetContent  = api.OpResetContent
	OpResetACL      = api.OpResetACL
	OpResetMember   = api.OpResetMember
	OpResetSynonyms = api.OpResetSynonyms

	TyposAuto   = api.TyposAuto
	SyntaxPlain = api.SyntaxPlain

	ContentTypePlain = api.ContentTypePlain
	ContentTypeHTML  = api.ContentTypeHTML

	RegisterContent    = api.RegisterContent
	RegisterACL        = api.RegisterACL
	RegisterMembership = api.RegisterMembership
	RegisterSynonyms   = api.RegisterSynonyms

	ResultApplied    = api.ResultApplied
	ResultDuplicate  = api.ResultDuplicate
	ResultSuperseded = api.ResultSuperseded

	NodeActive   = api.NodeActive
	NodeDraining = api.NodeDraining
	NodeRetired  = api.NodeRetired

	CodeInvalidRequest       = api.CodeInvalidRequest
	CodeTooLarge             = api.CodeTooLarge
	CodeUnauthenticated      = api.CodeUnauthenticated
	CodeForbidden            = api.CodeForbidden
	CodeNotFound             = api.CodeNotFound
	CodeGenerationGone       = api.CodeGenerationGone
	CodeOrgErased            = api.CodeOrgErased
	CodeVersionConflict      = api.CodeVersionConflict
	CodeVersionFenced        = api.CodeVersionFenced
	CodeGenerationExists     = api.CodeGenerationExists
	CodeGenerationNotReady   = api.CodeGenerationNotReady
	CodeGenerationInUse      = api.CodeGenerationInUse
	CodeGateFailed           = api.CodeGateFailed
	CodeNoRollbackTarget     = api.CodeNoRollbackTarget
	CodeEpochConflict        = api.CodeEpochConflict
	CodePreconditionRequired = api.CodePreconditionRequired
	CodeUpgradeBlocked       = api.CodeUpgradeBlocked
	CodeInsufficientDisk     = api.CodeInsufficientDisk
	CodeUnknownDescendants   = api.CodeUnknownDescendants
	CodeRestoreConflict      = api.CodeRestoreConflict
	CodeBackupDamaged        = api.CodeBackupDamaged
	CodeStorageFailed        = api.CodeStorageFailed
	CodeWithheld             = api.CodeWithheld
	CodeRestoring            = api.CodeRestoring
	CodeOverloaded           = api.CodeOverloaded
	CodeUnavailable          = api.CodeUnavailable

	StateBuilding   = api.StateBuilding
	StateCatchingUp = api.StateCatchingUp
	StateReady      = api.StateReady
	StateActive     = api.StateActive

	OperatorAnd = api.OperatorAnd
	OperatorOr  = api.OperatorOr

	IntervalHour    = api.IntervalHour
	IntervalDay     = api.IntervalDay
	IntervalWeek    = api.IntervalWeek
	IntervalMonth   = api.IntervalMonth
	IntervalQuarter = api.IntervalQuarter
	IntervalYear    = api.IntervalYear

	UnitSeconds      = api.UnitSeconds
	UnitMilliseconds = api.UnitMilliseconds

	OrderAscending  = api.OrderAscending
	OrderDescending = api.OrderDescending

	RoleAdmin  = api.RoleAdmin
	RoleWrite  = api.RoleWrite
	RoleSearch = api.RoleSearch

	TokenActive  = api.TokenActive
	TokenExpired = api.TokenExpired
	TokenRevoked = api.TokenRevoked
)
