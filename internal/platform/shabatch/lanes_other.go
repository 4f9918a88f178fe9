//go:build !amd64

package shabatch

import "crypto/sha256"

const hasLanes = false

func compressLanes(*[len(initialState)][laneCount]uint32, *[laneCount]*[sha256.BlockSize]byte) {}
