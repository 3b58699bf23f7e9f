package version

// Min is the lowest version at which this binary runs. The controller raises a cluster of version 1 to it.
const Min Version = 2

// Version3 is the version that this release adds. Code whose records, messages or scores differ from the previous
// release's compares it with GetVersion.
const Version3 Version = 3

// Current is what this binary supports. docs/development/versions.md says when and how to add a version.
var Current = &Support{
	Min: Min,
	History: []Definition{
		// 1: repair epochs, awaited versions, cuts, restores and generation UUIDs. Data from before cluster versions
		// counts as version 1, and can hold log records of the formats 0 to 3.
		{RecordFormat: 4},
		// 2: withheld operations, added fences and query versions.
		{RecordFormat: 5},
		// 3: docs/development/versions.md lists its changes.
		{RecordFormat: 5},
	},
}
