"""An agent's own segments, which its cursor covers by ID until the catalog lists them (R15)."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import DotSet
from replayhub.catalog.records import Add
from replayhub.catalog.view import CatalogView
from replayhub.site.agents.cursors import CursorStore

MAX_UNCHECKED_ID_COUNT = 512

# Before 0.3.0, a cursor implied every publication under its name. The first start copies those, once.
_SCHEMA = """
CREATE TABLE IF NOT EXISTS repeats (id BLOB, agent TEXT, PRIMARY KEY (id, agent)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS implied_publications AS
    SELECT id, agent FROM publications UNION SELECT id, agent FROM repeats;
"""


class OwnSegments:
    def __init__(
        self,
        site_name: str,
        catalog: CatalogView,
        cursors: CursorStore,
        find_published: Callable[[str, Iterable[str]], set[str]],
    ) -> None:
        catalog.database.create_tables(_SCHEMA)
        self._site_name = site_name
        self._catalog = catalog
        self._find_published = find_published
        for name, cursor in cursors.by_agent.items():
            if cursor.implies_publications:  # The next write stores the result. Until then, each start repeats this.
                implied = self.read_implied(name)
                cursors.by_agent[name] = replace(
                    cursor,
                    handed=cursor.handed | implied,
                    delivered=cursor.delivered | implied,
                    committed=cursor.committed | implied,
                    implies_publications=False,
                )

    def find_named(self, agent_name: str, adds_by_id: Mapping[str, Mapping[int, Add]]) -> set[str]:
        """Return the segments that any process has published under `agent_name`, for a pull without `include_own`."""
        publisher = self._site_name, agent_name
        return self._find_published(agent_name, adds_by_id) | {
            key for key, adds in adds_by_id.items() if any((add.site, add.agent) == publisher for add in adds.values())
        }

    def read_implied(self, agent_name: str) -> DotSet:
        """Return what a cursor or checkpoint of a release before 0.3.0 covers without naming it."""
        rows = self._catalog.database.query(
            "SELECT lower(hex(id)) FROM implied_publications WHERE agent = ?", agent_name
        )
        return self.resolve_ids(agent_name, DotSet(segment_ids=frozenset(segment_id for (segment_id,) in rows)))

    def resolve_ids(self, agent_name: str, dot_set: DotSet) -> DotSet:
        """Replace the IDs of listed segments by their positions, which compress, and drop those of pruned ones."""
        if not dot_set.segment_ids:
            return dot_set
        lookup = self._catalog.look_up(dot_set.segment_ids, skip_damaged_adds=True)
        unlisted_ids = dot_set.segment_ids.difference(lookup.adds, lookup.prunes)
        if len(unlisted_ids) > MAX_UNCHECKED_ID_COUNT:
            # A publication that failed or was lost is never listed. Dropping an ID can only cause a delivery.
            unlisted_ids = frozenset(self._find_published(agent_name, unlisted_ids))
        positions = BitMap64([position for adds in lookup.adds.values() for position in adds])
        return DotSet(dot_set.any_task | positions, dot_set.by_task, unlisted_ids)
