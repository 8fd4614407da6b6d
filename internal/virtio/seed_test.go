package virtio

import _ "github.com/fencefs/fencefs/internal/propertyseed"
