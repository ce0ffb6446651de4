"""One segment in the outbox."""

from dataclasses import dataclass, field

from replayhub.site.outbox.publication_records import UNRECORDED_AGENT, Publication
from replayhub.store.volume import FileStatus
from replayhub.transport.messages.agent import PublicationStatus
from replayhub.transport.messages.base import Upload


@dataclass
class OutboxEntry:
    upload: Upload
    time: float
    publications: list[Publication] = field(default_factory=list)
    status: PublicationStatus = "queued"  # Another status means that its removal has begun.
    last_error: str | None = None
    failure_count: int = 0
    is_unreadable: bool = False
    is_repeat: bool = False  # The segment was saved before it was queued.
    verified_status: FileStatus | None = None  # Of its file, when this process last hashed it.

    def __post_init__(self) -> None:
        self.set_publications(self.publications or [Publication(self.upload.id, self.upload.agent, self.time)])

    def set_publications(self, publications: list[Publication]) -> None:
        """Attribute the upload to the first known publisher after the latest discard."""
        first = min(
            publications, key=lambda item: (item.agent == UNRECORDED_AGENT, -len(item.earlier_nonces), item.time)
        )
        self.publications = publications
        upload, self.time = self.upload, first.time
        self.upload = Upload(upload.id, upload.size, first.reported_agent, is_incompressible=upload.is_incompressible)

    @property
    def agent_names(self) -> set[str]:
        return {publication.reported_agent for publication in self.publications}

    @property
    def has_local_fault(self) -> bool:
        """Whether a failed attempt is due to the site's disk, which could not read or remove the file."""
        return self.is_unreadable or self.status != "queued"

    def may_belong_to(self, agent_name: str) -> bool:
        return any(publication.agent in {agent_name, UNRECORDED_AGENT} for publication in self.publications)
