package adminapi

import (
	"context"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (l leader) limitImage(_ context.Context, request admin.LimitImageRequest) error {
	file, err := l.lookupImage(request.Name)
	if err != nil {
		return err
	}
	command := metadata.LimitImage{File: file.ID}
	for _, name := range slices.Sorted(maps.Keys(request.Limits)) {
		command.Settings = append(command.Settings, base.LimitSetting{Name: name, Value: request.Limits[name]})
	}
	defer l.ReportChange(file.ID)
	return propose(l, command)
}

func describeLimits(file metadata.File) map[string]uint64 {
	limits := map[string]uint64{}
	for _, setting := range file.GetLimits().ListSettings() {
		limits[setting.Name] = setting.Value
	}
	return limits
}
