package meta

// ClassFencedHost has the key incarnation and the value Member, from its fence until its host joins again.
const ClassFencedHost Class = "E"
