package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (l leader) listImages(_ context.Context, request admin.ListImagesRequest) ([]admin.Image, error) {
	isSelected := func(file metadata.File) bool {
		return (request.HomeUnit == "" || l.getUnitName(file.HomeUnit) == request.HomeUnit) &&
			(request.AttachedHost == "" || slices.Contains(listAttachedHosts(l.state, file), request.AttachedHost))
	}
	images := []admin.Image{}
	for name, file := range l.scanImagePage(request.Page, isSelected) {
		images = append(images, l.describeImage(name, file))
	}
	return images, nil
}

// scanImages iterates over the regular files of the root directory.
func (l leader) scanImages(yield func(string, metadata.File) bool) {
	for entry, file := range l.state.ReadDirectory(metadata.RootID, 0) {
		if file.Type == metadata.TypeRegular && !yield(entry.Name, file) {
			return
		}
	}
}

func (l leader) describeImage(name string, file metadata.File) admin.Image {
	return admin.Image{
		Name:            name,
		SizeBytes:       file.Size,
		AllocatedBytes:  l.state.GetAllocatedBytes(file.ID),
		IsShared:        !file.IsImage,
		HomeUnit:        l.getUnitName(file.HomeUnit),
		Holder:          l.getHolder(file),
		AttachedHosts:   listAttachedHosts(l.state, file),
		Host:            file.Image.Host,
		IsPinned:        file.Image.Pinned,
		IsClone:         file.IsClone(),
		Parent:          l.getParentName(file),
		SectorSizeBytes: cmp.Or(file.SectorSize, base.SectorSize),
		Limits:          describeLimits(file),
	}
}

func (l leader) getHolder(file metadata.File) string {
	if writer, _ := l.state.FindAttachment(file.ID, file.Image.Writer); writer.Role == metadata.RoleHolder {
		return writer.Host
	}
	return ""
}

func listAttachedHosts(state *metadata.State, file metadata.File) []string {
	hosts := []string{}
	for _, attachment := range state.ListAttachments(file.ID) {
		if attachment.IsInUse() && !slices.Contains(hosts, attachment.Host) {
			hosts = append(hosts, attachment.Host)
		}
	}
	return hosts
}

func (l leader) getImage(_ context.Context, request admin.NameRequest) (admin.ImageDetails, error) {
	file, err := l.lookupImage(request.Name)
	if err != nil {
		return admin.ImageDetails{}, err
	}
	return admin.ImageDetails{
		Image:         l.describeImage(request.Name, file),
		ID:            file.ID,
		SnapshotCount: len(l.state.ListSnapshots(file.ID)),
		Units:         convertSlice(l.state.ListFileUnits(file), l.getUnitName),
		Attachments: convertSlice(l.state.ListAttachments(file.ID), func(attachment metadata.Attachment) admin.Attachment {
			return admin.Attachment{ID: attachment.ID, Host: attachment.Host, State: getAttachmentState(attachment)}
		}),
		Layouts: convertSlice(l.state.ListFileLayouts(file.ID), func(layout metadata.Layout) admin.Layout {
			for _, writable := range layout.Write {
				layout.Read = layout.Read.Subtract(writable)
			}
			return admin.Layout{Host: layout.Host, ReadRanges: layout.Read, WriteRanges: layout.Write}
		}),
		WaitingFor: l.listWaitReasons(file),
	}, nil
}

var attachmentStates = map[metadata.Role]string{
	metadata.RoleLegacy: "open", metadata.RoleCandidate: "open", metadata.RoleDestination: "destination", metadata.RoleHolder: "writer",
	metadata.RoleReadOnly: "read-only", metadata.RoleYielded: "barred", metadata.RoleRevoked: "barred",
}

func getAttachmentState(attachment metadata.Attachment) string {
	if attachment.Client == 0 && attachment.Role.IsWritable() {
		return "detached"
	}
	return attachmentStates[attachment.Role]
}

func (l leader) listWaitReasons(file metadata.File) []string {
	reasons := []string{}
	if file.Image.HasPartialImport {
		reasons = append(reasons, file.DescribeImport())
	}
	for _, id := range l.state.ListFileUnits(file) {
		if unit, err := l.state.GetUnit(id); err == nil && l.getUnitState(unit) != admin.UnitInService {
			reasons = append(reasons, fmt.Sprintf("unit %s is %s", unit.Name, l.getUnitState(unit)))
		}
	}
	for _, layout := range l.state.ListFileLayouts(file.ID) {
		if fence, found := l.state.FindFence(layout.Key); found {
			reasons = append(reasons, l.describeFence(fence))
		}
	}
	return append(reasons, l.ListWaitReasons(file.ID)...)
}

func (l leader) describeFence(fence metadata.Fence) string {
	return fmt.Sprintf("the fence of host %s (%s) is not confirmed by %s",
		fence.Host, fence.Cause, strings.Join(convertSlice(fence.PendingUnits, l.getUnitName), ", "))
}

// convertSlice never returns nil, so an empty result is [] in JSON.
func convertSlice[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convert(input)
	}
	return outputs
}
