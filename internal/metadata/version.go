package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// GetClusterVersion returns the version whose commands, fields and rules are enabled.
// A change to the effect of an existing command must depend on it, or servers
// of different releases, and a replay of an older log, would compute different states.
func (s *State) GetClusterVersion() base.ClusterVersion { return s.last.ClusterVersion.OrFirst() }

// CheckEnabled returns ErrClusterVersion if a server of the cluster's version
// could not decode command. The version only rises, so a nil result stays valid.
func (s *State) CheckEnabled(command any) error {
	current := s.GetClusterVersion()
	if current == base.NewestClusterVersion {
		return nil
	}
	required := max(commandTypes[getOpcode(command)].version, base.ClusterVersion(codec.GetRequiredVersion(command)))
	if required > current {
		return fmt.Errorf("%w: %T needs version %d, but the cluster has version %d; upgrade every server and unit first",
			ErrClusterVersion, command, required, current)
	}
	return nil
}

// RaiseClusterVersion enables Version. Its proposer has seen that every server,
// unit replica and native client supports it.
type RaiseClusterVersion struct {
	Version base.ClusterVersion
}

func (c RaiseClusterVersion) apply(s *State) (None, error) {
	previous := s.GetClusterVersion()
	switch {
	case c.Version > base.NewestClusterVersion:
		return None{}, fmt.Errorf("%w: cluster version %d exceeds %d", ErrUnknownFormat, c.Version, base.NewestClusterVersion)
	case c.Version <= previous:
		return None{}, nil
	}
	s.last.ClusterVersion = c.Version
	if previous < base.ClusterVersion2 {
		s.migrateToVersion2()
	}
	if previous < base.ClusterVersion3 && c.Version >= base.ClusterVersion3 {
		s.migrateToVersion3()
	}
	if previous < base.ClusterVersion4 {
		s.queueHostRemovals(s.listHostRemovals()...)
	}
	if previous < base.ClusterVersion7 && c.Version >= base.ClusterVersion7 {
		s.migrateToVersion7()
	}
	if previous < base.ClusterVersion8 && c.Version >= base.ClusterVersion8 {
		s.recordLastUnstampedKeys()
		s.keepSharedSecrets()
	}
	s.logEvent(Event{Kind: EventUpgrade, Subject: "cluster", Cause: fmt.Sprintf("version raised from %d to %d", previous, c.Version)})
	return None{}, nil
}

// migrateToVersion2 converts the rows of version 1.
func (s *State) migrateToVersion2() {
	s.markThirdPartySpaceDirty()
	for _, id := range s.listFilesWithProvisionalExtents() {
		s.freeOrphans(id, allBlocks) // Version 1 keeps none for a replay, so a grant has leaked them.
	}
}

// migrateToVersion3 converts the rows of version 2.
func (s *State) migrateToVersion3() {
	s.keepIssuedHandles()
	s.assignInitiatorOwners()
	for _, id := range s.listFilesWithProvisionalExtents() {
		if _, found := s.findFileOrDeleted(id); !found {
			s.freeExtents(id, allBlocks) // ReclaimFile has leaked them.
		}
	}
}

func (s *State) listFilesWithProvisionalExtents() (ids []base.FileID) {
	for id := range s.tallies.provisionalExtents.All() {
		ids = append(ids, id)
	}
	return ids
}
