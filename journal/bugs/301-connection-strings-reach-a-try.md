# A try got the passwords in connection strings, and the log showed some

**Found by** an independent, model-run tester.

**How it showed.** A try got six variables such as `Server=host;Password=...` and `host=host password=...`. The log showed four of the passwords, also in builds of the queue.

**Cause.** A try got whatever did not look secret, and a value looked secret only if it had a login before an `@`.

**Fix.** A try gets [only the variables that are allowed](../allow-list-for-tries.md). For logs, the worker learns the passwords in the fields of any variable or command: those of JDBC, ADO.NET, ODBC, libpq, Azure and Go's driver for MySQL, and options such as `-Ddb.password=`. It also masks a `;Password=` that it has never seen. Such a variable is withheld from other repositories' jobs, and a command with such a password is not run for a try.

**Test.** `test_a_try_gets_only_a_toolchains_variables_and_those_that_are_named`, and `test_the_password_in_a_connection_string_is_masked_anywhere`.

**Cost.** Operators must name the other variables that their tries need.
