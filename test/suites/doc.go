// Package suites runs pjdfstest, fsx and fsstress on the file system. The programs are not part of this
// repository: each test takes a path as a flag, and is skipped without it.
//
//	go test ./test/suites -v -timeout 0 -args -pjdfstest DIRECTORY -fsx PROGRAM -fsstress PROGRAM
package suites
