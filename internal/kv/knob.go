package kv

import (
	"os"
	"strconv"
)

func Knob(n string, d int) int {
	if v, e := strconv.Atoi(os.Getenv(n)); e == nil {
		return v
	}
	return d
}

var laneCount, readConcurrency = Knob("LANES", 2), Knob("READS", 2)
