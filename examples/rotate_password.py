"""Rotates a database's password while a service keeps logging in, and no login fails.

The database has two accounts with the same rights. A rotation gives the idle one a new password and
then publishes it; the one in use stays valid until the rotation after that. Run one rotation at a
time: after a crash at any step, the published login still works. With `kedge agent` running:

    pip install ./python
    python examples/rotate_password.py
"""

import json
import queue
import secrets
import sys
import threading
import time

import kedge

SECRET = "examples/database-login"
OTHER_ACCOUNT = {"app_blue": "app_green", "app_green": "app_blue"}


class Database:
    """Stands in for a real one, where `set_password` is ALTER ROLE ... PASSWORD."""

    def __init__(self) -> None:
        self._passwords: dict[str, str] = {}

    def set_password(self, user: str, password: str) -> None:
        self._passwords[user] = password

    def accepts(self, user: str, password: str) -> bool:
        return self._passwords.get(user) == password


class Service:
    """Holds the published login, and takes up each new one as soon as it is written."""

    def __init__(self, client: kedge.Client, database: Database) -> None:
        self.logins = self.failures = 0
        self.versions_in_use: queue.Queue[int] = queue.Queue()
        self._client, self._database = client, database
        # Watching before reading means that no rotation can fall between the two.
        self._changes = client.watch(SECRET)
        self._login = client.get(SECRET)
        threading.Thread(target=self._follow, daemon=True).start()
        threading.Thread(target=self._work, daemon=True).start()

    def _follow(self) -> None:
        for change in self._changes:
            if change.name == SECRET and not change.deleted:
                self._login = self._client.get(SECRET)

    def _work(self) -> None:
        reported = 0
        while True:
            login = self._login
            self.failures += not self._database.accepts(**json.loads(login.value))
            self.logins += 1
            if login.version != reported:
                self.versions_in_use.put(reported := login.version)
            time.sleep(0.001)


def rotate(client: kedge.Client, database: Database) -> int:
    try:
        current = client.get(SECRET)
        user, version = (
            OTHER_ACCOUNT[json.loads(current.value)["user"]],
            current.version,
        )
    except kedge.NotFound:
        user, version = "app_blue", None
    login = {"user": user, "password": secrets.token_urlsafe()}
    database.set_password(**login)
    return client.put(
        SECRET, json.dumps(login), if_version=version, create=version is None
    )


def main() -> None:
    client, database = kedge.Client.agent(), Database()
    rotate(client, database)
    service = Service(client, database)
    for _ in range(5):
        version = rotate(client, database)
        # The next rotation ends the older login. In production, hours between rotations do this job.
        while service.versions_in_use.get(timeout=60) < version:
            pass
        print(f"The service now logs in with version {version}.")
    print(f"{service.logins} logins, {service.failures} failed.")
    sys.exit(service.failures > 0)


if __name__ == "__main__":
    main()
