namespace Edgeward.Wire
{
    /// <summary>The field numbers of <c>Call.request</c> in edgeward.proto.</summary>
    internal enum RequestType
    {
        Get = 3,
        Put = 4,
        Delete = 5,
        Scan = 6,
        Transact = 7,
        Outcome = 8,
        Watch = 9,
        CreatePartition = 10,
        DeletePartition = 11,
        ExpirePartition = 12,
        Locate = 13,
        Move = 14,
        Pin = 15,
        IssuePartition = 17,
        Count = 20,
    }
}
