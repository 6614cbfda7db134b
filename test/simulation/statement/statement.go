// Package statement is the pause point that the simulation's build inserts before every statement
// of the file system. The product does not import it.
package statement

// Handler receives the index and the source location of each statement before it executes.
var Handler func(index int, location string)

// Enter calls Handler, if it is set.
func Enter(index int, location string) {
	if Handler != nil {
		Handler(index, location)
	}
}
