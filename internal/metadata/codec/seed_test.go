package codec

import _ "github.com/fencefs/fencefs/internal/propertyseed"
