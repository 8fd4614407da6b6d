package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

func (s *service) CompanionV1GetGeneration(_ context.Context, arguments *companion.AttachArguments) (*companion.GenerationResult, error) {
	result, id := &companion.GenerationResult{}, base.FileID(arguments.File)
	isOfReaders := len(arguments.Owner) == 0
	result.Status = s.serve(arguments.Client, func(c caller) error {
		c.View(func(state *metadata.State) {
			file, _ := state.GetFile(id)
			if result.Generation = file.Generation; isOfReaders {
				result.Generation = file.ReaderGeneration
			}
		})
		if isOfReaders {
			return nil
		}
		_, err := c.findOpenForWriting(id, string(arguments.Owner)) // It proves that no generation has started since the OPEN.
		return err
	})
	return result, nil
}
