# The policy raised on a day with a storm of flakes

The evidence forgets changes that are long gone, but a hunt could still name one as the known culprit of its test. Weighing another hunt then read a column that no longer existed, and raised `IndexError`. No release had this bug.

It was found by playing `field-storm`, which the policy had never been run on. Such a culprit is now left out. Ten of those days then ended with no good change failed.
