//go:build !amd64

package shabatch

const hasLanes = false

func compressLanes(*laneSet, int) {}
