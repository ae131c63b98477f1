# Jobs by their paths

Every build ran every job, so a change to the docs waited for every suite.
