package metadata

import _ "github.com/fencefs/fencefs/internal/propertyseed"
