// Package knownissues has tests of the open bugs in docs/known-issues.md that need only a local cluster. Each asserts the promised
// behavior through package knownbug. Once its bug is fixed, a test moves to the package of its mechanism.
package knownissues
