# Why a hot room collapsed

A bridge held a copy of every entry that its client had not seen, so lag made each edit dearer. It now holds the client's unacknowledged edits.
