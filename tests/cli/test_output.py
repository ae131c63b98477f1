import json

from tollgate.cli.output import duration, harmless, one_line, print_json, print_table


def test_nothing_that_a_terminal_would_obey_gets_through():
    assert (
        harmless("\x1b[31mred\x1b[0m\r\n\x1b]0;title\x07\x9b\u202e")
        == "red\n\ufffd]0;title\ufffd\ufffd\ufffd"
    )
    assert one_line("two\nlines\t[bold]") == "two lines [bold]"


def test_columns_line_up_with_wide_characters(capsys):
    print_table(["name", "id"], [("日本", 1), ("a", None)])
    assert capsys.readouterr().out == "NAME  ID\n日本  1\na     -\n"


def test_durations_are_short():
    assert [duration(seconds) for seconds in (-1, 59, 600, 9000, None)] == ["0s", "59s", "10m", "2.5h", None]


def test_json_escapes_what_a_terminal_would_obey(capsys):
    print_json(text := "é\x1b\x7f\x9b\u202e\\\x9b")
    printed = capsys.readouterr().out
    assert json.loads(printed) == text and harmless(printed) == printed
