package bench

// ListUsableCPUs is for the tests of the commands.
var ListUsableCPUs = listUsableCPUs
