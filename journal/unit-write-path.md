# CPU per write on a mirrored unit

`internal/aesgcm` seals 32 KiB in 3.8 µs, and `crypto/cipher` in 14.3 µs (`go test ./internal/aesgcm -bench Seal`, loaded 32-core AMD EPYC VM, one run).
