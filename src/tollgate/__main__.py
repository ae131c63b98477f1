from tollgate.cli.main import main

main(prog_name="tollgate")
