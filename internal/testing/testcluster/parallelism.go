package testcluster

import (
	"flag"
	"runtime"
	"strconv"
)

// SetMinParallelism raises the default of -test.parallel from GOMAXPROCS to testCount. TestMain calls it before m.Run,
// in a package whose parallel tests mostly wait for the product's timeouts.
func SetMinParallelism(testCount int) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(testCount, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
}
