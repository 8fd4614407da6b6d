package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// QueryActivityProcedure is a call of the leader. It takes the UsageArguments of an open, and returns an Activity.
var QueryActivityProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 5}

// EncodeActivity converts a for the wire.
func EncodeActivity(a base.Activity) Activity {
	return Activity{a.HasEnded, []byte(a.GuestID), a.Incarnation, a.FlushCount, a.ModificationCount, a.StartReadCount, a.IsUnflushed}
}

// Decode is the inverse of EncodeActivity.
func (a Activity) Decode() base.Activity {
	return base.Activity{
		HasEnded: a.HasEnded, GuestID: string(a.GuestId), Incarnation: a.Incarnation,
		FlushCount: a.FlushCount, ModificationCount: a.ModificationCount, StartReadCount: a.StartReadCount, IsUnflushed: a.IsUnflushed,
	}
}

// EncodeSourceID converts id for the wire.
func EncodeSourceID(id base.SourceID) SourceId {
	return SourceId{[]byte(id.Host), []byte(id.Instance), []byte(id.Owner)}
}

// Decode is the inverse of EncodeSourceID.
func (id SourceId) Decode() base.SourceID {
	return base.SourceID{Host: string(id.Host), Instance: string(id.Instance), Owner: string(id.Owner)}
}

// QuerySources returns the sources that have not ended. It returns none before cluster version 7.
func (c Client) QuerySources(ctx context.Context, arguments SourcesArguments) (sources []base.Source, hasOutdatedTables bool, err error) {
	var result SourcesResult
	if err = c.call(ctx, procedureQuerySources, &arguments, &result, &result.Status); isUnsupported(err) {
		return nil, false, nil
	}
	for _, source := range result.Sources {
		sources = append(sources, base.Source{SourceID: source.Id.Decode(), Activity: source.Activity.Decode()})
	}
	return sources, result.HasOutdatedTables, err
}
