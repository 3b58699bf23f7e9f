package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/sharing"
)

// The states of a generation in the API.
const (
	stateBuilding   = "building"
	stateCatchingUp = "catching_up"
	stateReady      = "ready"
	stateActive     = "active"
)

const (
	maxNameBytes = 256
	uuidBytes    = 16
	// changeDeliveryTimeout is short because the caller's dispatcher repeats the call until
	// dispatch.CallTimeout, and the last repetition must still end within the API's 10 s.
	changeDeliveryTimeout = 1500 * time.Millisecond
)

// findGenerationByID returns nil if there is no such generation.
func findGenerationByID(configuration *pb.Configuration, id uint64) *pb.Generation {
	for _, generation := range configuration.GetGenerations() {
		if generation.Id == id {
			return generation
		}
	}
	return nil
}

// findGeneration returns NotFound if there is no such generation.
func findGeneration(configuration *pb.Configuration, name string) (*pb.Generation, error) {
	for _, generation := range configuration.GetGenerations() {
		if generation.Name == name {
			return generation, nil
		}
	}
	return nil, apierror.New(apierror.NotFound, "generation %.256q does not exist", name)
}

// isReadyEverywhere reports whether every partition answers queries that name the generation.
func isReadyEverywhere(m *pb.ClusterMap, id uint64) bool {
	return findGenerationByID(m.Configuration, id).GetReady() && findGenerationByID(m.DeliveredConfiguration, id).GetReady()
}

// describeGeneration reports a state only once all partitions have it, so that queries agree.
func (c *controller) describeGeneration(m *pb.ClusterMap, generation *pb.Generation, s *survey) *pb.GenerationInfo {
	summary := s.summarizeGeneration(generation.Id)
	summary.progress.EtaSeconds = c.estimateSeconds(generation, summary)
	info := &pb.GenerationInfo{
		Id: generation.Id, Name: generation.Name, Scheme: generation.Scheme, Paused: generation.Paused,
		LagSeconds: summary.lagSeconds, Progress: summary.progress, DiskBytes: summary.diskBytes,
		SnapshotPosition: keyspace.Position{Timestamp: keyspace.Timestamp(generation.SnapshotTimestamp), Partition: math.MaxUint32}.String(),
	}
	if delivered := findGenerationByID(m.DeliveredConfiguration, generation.Id); delivered != nil {
		info.Paused = delivered.Paused
	}
	isReady := isReadyEverywhere(m, generation.Id)
	if isReady {
		info.LateReplicas = s.listLateReplicas(generation.Id)
	}
	switch {
	case isReady && generation.Id == m.DeliveredConfiguration.Route.ActiveGenerationId:
		info.State = stateActive
	case isReady:
		info.State = stateReady
	case summary.isBuilt:
		info.State = stateCatchingUp
	default:
		info.State = stateBuilding
	}
	return info
}

// describeTarget describes the generation of a successful command, and never a successor with its name.
func (c *controller) describeTarget(m *pb.ClusterMap, record *pb.CommandRecord, s *survey) (*pb.GenerationInfo, error) {
	generation := findGenerationByID(m.Configuration, record.GenerationId)
	if generation == nil {
		return nil, apierror.New(apierror.CommandExpired, "an earlier attempt of the request succeeded, and generation %q has since been dropped", record.GenerationName)
	}
	return c.describeGeneration(m, generation, s), nil
}

// ListGenerations returns all generations, oldest first.
func (s *Service) ListGenerations(ctx context.Context, _ *pb.ListGenerationsRequest) (*pb.ListGenerationsResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ListGenerationsResponse, error) {
		current, err := c.readMap(ctx)
		if err != nil {
			return nil, err
		}
		response, statuses := &pb.ListGenerationsResponse{}, c.surveyNodes(ctx)
		for _, generation := range current.Configuration.Generations {
			response.Generations = append(response.Generations, c.describeGeneration(current, generation, statuses))
		}
		return response, nil
	})
}

// GetGeneration returns one generation.
func (s *Service) GetGeneration(ctx context.Context, request *pb.GetGenerationRequest) (*pb.GenerationInfo, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.GenerationInfo, error) {
		current, err := c.readMap(ctx)
		if err != nil {
			return nil, err
		}
		generation, err := findGeneration(current.Configuration, request.Name)
		if err != nil {
			return nil, err
		}
		var sequence uint64
		if request.CutoverSequence != nil {
			if sequence, err = s.announceCutover(current, request.Name, *request.CutoverSequence); err != nil {
				return nil, err
			}
		}
		info := c.describeGeneration(current, generation, c.surveyNodes(ctx))
		info.CutoverSequence = sequence
		return info, nil
	})
}

// CreateGeneration records the snapshot position and starts the build.
func (s *Service) CreateGeneration(ctx context.Context, request *pb.CreateGenerationRequest) (*pb.CreateGenerationResponse, error) {
	if request.Name == "" || len(request.Name) > maxNameBytes || !utf8.ValidString(request.Name) {
		return nil, apierror.New(apierror.InvalidRequest, "name must be 1 to %d bytes of UTF-8", maxNameBytes)
	}
	scheme, err := analysis.ParseScheme(request.Scheme)
	if err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "%v", err)
	}
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.CreateGenerationResponse, error) {
		statuses := c.surveyNodes(ctx)
		spaceErr := c.checkDiskSpace(ctx, request, statuses)
		apply := func(next *pb.ClusterMap, record *pb.CommandRecord) (err error) {
			record.GenerationName = request.Name
			added := &pb.Generation{Name: request.Name, Scheme: scheme.EncodeJSON(), Paused: request.Paused}
			if record.GenerationId, err = addGeneration(next.Configuration, added, request.IsFull, statuses); err != nil || record.GenerationId != added.Id {
				return err
			}
			return spaceErr
		}
		updated, record, err := c.commitCommand(ctx, command{request.Identity, apply, hasSameTarget})
		if err != nil {
			return nil, err
		}
		// A partition that lacks the generation refuses queries just as one that is building it
		// does, so a timeout is no failure.
		_, _ = c.waitForDelivery(ctx, updated.Configuration.Revision, changeDeliveryTimeout)
		info, err := c.describeTarget(updated, record, statuses)
		return &pb.CreateGenerationResponse{Generation: info, Created: record.HasChangedMap}, err
	})
}

// addGeneration assigns the ID, the indexes and the snapshot timestamp, unless the generation exists. It returns the ID.
func addGeneration(configuration *pb.Configuration, generation *pb.Generation, isFull bool, statuses *survey) (uint64, error) {
	if existing, err := findGeneration(configuration, generation.Name); err == nil {
		if !bytes.Equal(existing.Scheme, generation.Scheme) {
			return 0, apierror.New(apierror.GenerationExists, "generation %q exists with another scheme", generation.Name)
		}
		if isFull && slices.ContainsFunc(existing.Indexes, func(use *pb.IndexUse) bool { return use.Id != existing.Id }) {
			return 0, apierror.New(apierror.GenerationExists, "generation %q exists, and was not built in full", generation.Name)
		}
		return existing.Id, nil
	}
	if scheme, err := analysis.ParseScheme(generation.Scheme); err == nil && version.GetVersion(configuration) < version.Version3 && scheme.NeedsVersion3() {
		return 0, apierror.New(apierror.UpgradeBlocked, "fields and the filters join_lines, strip_ansi and strip_ruby, which the presets have, need cluster version 3: "+
			"run genswitch upgrade finalize, or omit them from the scheme of generation %q", generation.Name)
	}
	if err := planGeneration(generation, configuration, isFull); err != nil {
		return 0, err
	}
	// Any timestamp is correct, since every partition closes it. One past all clocks also assigns
	// every acknowledged write to the scan, which is faster than replay.
	generation.SnapshotTimestamp = uint64(fault.GetWallTime().UnixNano())
	for _, node := range statuses.Nodes {
		for _, replica := range node.Replicas {
			generation.SnapshotTimestamp = max(generation.SnapshotTimestamp, replica.Clock)
		}
	}
	generation.StatisticsSecret = ChooseStatisticsSecret(configuration)
	configuration.LastGenerationId = generation.Id
	configuration.Generations = append(configuration.Generations, generation)
	return generation.Id, nil
}

// ChooseStatisticsSecret returns pb.Generation.StatisticsSecret for a new generation. With another secret in each, a user could average their noise.
func ChooseStatisticsSecret(configuration *pb.Configuration) []byte {
	if version.GetVersion(configuration) < version.Version3 {
		return nil
	}
	for _, generation := range configuration.Generations {
		if len(generation.StatisticsSecret) > 0 {
			return generation.StatisticsSecret
		}
	}
	return []byte(rand.Text())
}

// planGeneration assigns the ID and the indexes that generation would get in configuration.
func planGeneration(generation *pb.Generation, configuration *pb.Configuration, isFull bool) error {
	generation.Id, generation.Uuid = chooseGenerationID(configuration.LastGenerationId), make([]byte, uuidBytes)
	_, _ = rand.Read(generation.Uuid) // It never fails.
	if isFull {
		configuration = nil
	}
	if err := sharing.PlanIndexes(generation, configuration); err != nil {
		return apierror.New(apierror.InvalidRequest, "%v", err)
	}
	return nil
}

// chooseGenerationID returns an ID above lastID that depends on the time. Restored disks would repeat a counter,
// and a client's if_id would then match another generation. Replicas also compare the UUID.
func chooseGenerationID(lastID uint64) uint64 {
	microseconds := uint64(fault.GetWallTime().UnixMicro())
	if microseconds > lastID {
		return microseconds
	}
	return lastID + 1 + microseconds%RecoveryGap
}

// checkUnused refuses the generations that answer organizations, and the rollback target unless force is set.
func checkUnused(route *pb.Route, generation *pb.Generation, force bool) error {
	if generation.Id == route.ActiveGenerationId {
		return apierror.New(apierror.GenerationInUse, "generation %q is active", generation.Name)
	}
	if generation.Id == route.Rollout.GetGenerationId() {
		return apierror.New(apierror.GenerationInUse, "generation %q is being rolled out", generation.Name)
	}
	for _, pin := range route.Pins {
		if pin.GenerationId == generation.Id {
			return apierror.New(apierror.GenerationInUse, "generation %q answers %d pinned organizations, such as %q: name them in a cutover first", generation.Name, len(pin.Orgs), pin.Orgs[0])
		}
	}
	if generation.Id == route.PreviousGenerationId && !force {
		return apierror.New(apierror.GenerationInUse, "generation %q is the rollback target: it cannot be paused, and dropping it requires force", generation.Name)
	}
	return nil
}

// checkID enforces if_id, unless it is 0.
func checkID(generation *pb.Generation, ifID uint64) error {
	if ifID != 0 && ifID != generation.Id {
		return apierror.New(apierror.GenerationGone, "if_id is %d, but generation %q now has the ID %d", ifID, generation.Name, generation.Id)
	}
	return nil
}

// SetGenerationPaused stops or restarts indexing. A resumed generation must catch up to be ready again.
func (s *Service) SetGenerationPaused(ctx context.Context, request *pb.SetGenerationPausedRequest) (*pb.GenerationInfo, error) {
	attempt := command{identity: request.Identity, conflicts: hasSameTarget}
	if request.Paused {
		attempt.conflicts = conflictsWithRemoval
	}
	attempt.apply = func(next *pb.ClusterMap, record *pb.CommandRecord) error {
		generation, err := findTarget(next.Configuration, request.Name, record)
		if err != nil {
			return err
		}
		if err := checkID(generation, request.IfId); err != nil {
			return err
		}
		if generation.Paused = request.Paused; !request.Paused {
			return nil
		}
		generation.Ready = false
		return checkUnused(next.Configuration.Route, generation, false)
	}
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.GenerationInfo, error) {
		updated, record, err := c.commitCommand(ctx, attempt)
		if err != nil {
			return nil, err
		}
		delivered, err := c.waitForDelivery(ctx, updated.Configuration.Revision, changeDeliveryTimeout)
		if err != nil {
			return nil, err
		}
		if findGenerationByID(delivered.Configuration, record.GenerationId) == nil {
			delivered = updated // A concurrent drop does not turn the success into a refusal.
		}
		return c.describeTarget(delivered, record, c.surveyNodes(ctx))
	})
}

// DropGeneration cancels a build or retires a generation.
func (s *Service) DropGeneration(ctx context.Context, request *pb.DropGenerationRequest) (*pb.DropGenerationResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.DropGenerationResponse, error) {
		apply := func(next *pb.ClusterMap, record *pb.CommandRecord) error { return applyDrop(next, record, request) }
		updated, _, err := c.commitCommand(ctx, command{request.Identity, apply, conflictsWithRemoval})
		if err != nil {
			return nil, err
		}
		_, err = c.waitForDelivery(ctx, updated.Configuration.Revision, changeDeliveryTimeout)
		return &pb.DropGenerationResponse{}, err
	})
}

func applyDrop(next *pb.ClusterMap, record *pb.CommandRecord, request *pb.DropGenerationRequest) error {
	record.IsWithdrawal = true
	configuration := next.Configuration
	generation, err := findTarget(configuration, request.Name, record)
	if err != nil {
		// The request waits for an earlier drop that some partition still lacks.
		_, err = findTarget(next.DeliveredConfiguration, request.Name, record)
		return err
	}
	if err := cmp.Or(checkID(generation, request.IfId), checkEpoch(next, request.IfEpoch, false), checkUnused(configuration.Route, generation, request.Force)); err != nil {
		return err
	}
	if configuration.Route.PreviousGenerationId == generation.Id {
		configuration.Route.PreviousGenerationId = 0
	}
	configuration.Generations = slices.DeleteFunc(configuration.Generations, func(other *pb.Generation) bool { return other == generation })
	return nil
}
