"""A job gets the settings of package managers, without their logins. All of these are made up."""

import pytest

from tests.worker.test_sandbox import SECRET, home, output_of, write  # noqa: F401

MAVEN = "<settings><servers>%s</servers><proxy><password>%s</password></proxy><sonar.token>%s</sonar.token>"
SERVER = "<server><id>a</id><password>%s</password></server>"
SCOPES = "@tokens:registry=https://a/\n@secret:registry=https://b/\n"
CARGO = '[env]\nTOKENIZERS = "1"\n[source.a]\ngit = "ssh://git@a/"\n[registries]\na = { token = "%s" }\n'
GRADLE = "org.gradle.jvmargs=-DtrustStorePassword=changeit\nbypass=1\n"
YARN = "npmScopes:\n  tokens:\n    npmAuthToken: %s\n"
GROOVY = """// The team's mirror
allprojects { repositories { maven {
    url 'https://%sa/'
    credentials { username 'me'; password '%s' }
    credentials(HttpHeaderCredentials) {
        name = "Private-Token"
        value = "%s"
    }
} } }
System.setProperty("https.proxyPassword", "%s")
ext.apiKey = "${System.getenv('TOKEN')}"
if (System.properties.containsKey("mirror")) println(findToken("name"))
"""
KOTLIN = 'credentials { password = "%s"; setPassword("%s") }\nextra["token"] = "%s"\nval value = "kept"'
# Each file's text, and what a job finds of it.
FILES = {
    ".npmrc": (f"{SCOPES}//a/:_authToken=SECRET\n; //b/:_password=SECRET\n", SCOPES),
    ".yarnrc": ('registry "https://a/"\n"//a/:_authToken" "SECRET"\n', 'registry "https://a/"\n'),
    ".yarnrc.yml": (YARN % "SECRET", YARN % '""'),
    ".config/pip/pip.conf": ("index-url = https://me@a:SECRET@a/", "index-url = https://a/"),
    ".condarc": ("- https://a/t/SECRET/team\n- https://a/t/${T}/b", "- https://a/team\n- https://a/t/${T}/b"),
    ".config/go/env": ("GOPROXY=https://me:SECRET@a,direct", "GOPROXY=https://a,direct"),
    ".gradle/gradle.properties": (f"gpr.key=SECRET\n{GRADLE}nexusPass = \\\nSECRET", GRADLE),
    **dict.fromkeys(
        (".gradle/init.gradle", ".gradle/init.d/mirror.gradle"),
        (GROOVY % ("me:SECRET@", "$SECRET", "Bearer SECRET", r"a\"SECRET"), GROOVY % (("",) * 4)),
    ),
    ".gradle/init.d/mirror.gradle.kts": (KOTLIN % (("SECRET",) * 3), KOTLIN % (("",) * 3)),
    ".cargo/config.toml": (CARGO % "SECRET", CARGO % ""),
    ".bundle/config": (
        '---\nBUNDLE_GEMS__EXAMPLE__COM: "me:SECRET"\nBUNDLE_JOBS: "4"',
        '---\nBUNDLE_JOBS: "4"',
    ),
    ".m2/settings.xml": (MAVEN % (SERVER % "SECRET", "SECRET", "SECRET"), MAVEN % ("", "", "")),
    **dict.fromkeys(
        (".pypirc", ".pgpass", ".my.cnf", ".gem/credentials", ".cargo/credentials.toml"), ("SECRET", "absent")
    ),
    ".docker/config.json": ('{"auths": "SECRET"}', "absent"),
}


@pytest.mark.parametrize("name", FILES)
async def test_a_login_is_hidden_unless_listed_in_a_valid_file(tmp_path, home, monkeypatch, name):  # noqa: F811
    text, left = FILES[name]
    file = write(home / name, text.replace("SECRET", SECRET))
    assert await output_of(tmp_path, f"cat {file} 2>&- || printf absent") == left
    monkeypatch.setenv("TOLLGATE_SHOW", str(file))
    assert await output_of(tmp_path, f"cat {file}") == file.read_text()


@pytest.mark.parametrize(
    ("name", "text"),
    [(".npmrc", "//a/:_authToken=${NPM_TOKEN}\n"), (".m2/settings.xml", SERVER % "${env.WORD}")],
)
async def test_a_login_that_only_names_a_variable_stays(tmp_path, home, name, text):  # noqa: F811
    assert await output_of(tmp_path, f"cat {write(home / name, text)}") == text


@pytest.mark.parametrize(
    ("variable", "value", "file", "usual"),
    [
        ("DOCKER_CONFIG", "moved", "moved/config.json", ".docker/config.json"),
        ("PGPASSFILE", "moved", "moved", ".pgpass"),
        ("NPM_CONFIG_USERCONFIG", "moved", "moved", ".npmrc"),
        ("PIP_CONFIG_FILE", "moved", "moved", ".config/pip/pip.conf"),
        ("CONDARC", "moved", "moved", ".condarc"),
    ],
)
async def test_a_login_is_hidden_where_a_variable_moves_it(
    tmp_path,
    home,  # noqa: F811
    monkeypatch,
    variable,
    value,
    file,
    usual,
):
    text, left = FILES[usual]
    write(home / file, text.replace("SECRET", SECRET))
    monkeypatch.setenv(variable, str(home / value))
    assert await output_of(tmp_path, f"cat {home / file} 2>&- || printf absent") == left
